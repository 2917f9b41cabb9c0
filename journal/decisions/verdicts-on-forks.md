# Which suspected forks remain open

The README's known issues describe each open one, and name its test.

| Rows | Verdict |
|---|---|
| K16, K20 to K22, K25, K29, K41 | Fixed. Each has an entry in `bugs/` |
| K3, K9, K24, K26, K32, K35, K43, K77 | Open, with a test that is expected to fail |
| K17, K18, K34 | Open. Every node in reach agrees with the false word or the old branch, so by reading no node can tell |
| K23 | Open. [No rule can find the hidden block](what-a-draft-can-prove.md). Asking for `--accept-loss` was not tried |
| K146 | Open. Seed 5000741 of `disasters` passes now, but only because other changes moved its events. A validator still waits only for the highest sealed block that a quorum shows. Waiting for every certified block could deadlock, since its seal may need that validator |
| K19, K27, K28, K30, K31, K33, K36 to K40, K42, K147 | Open, with no test and no new attempt |

An exact clone looks like a reboot in every way. So `node vouch` could only ask for `--last-witness-is-gone` after every power cut, which was not done.
