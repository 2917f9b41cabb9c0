# A halted old home locked out the validator that replaced it

- **Found by** a model, on real processes. After an accepted loss, two of four live validators restarted and never voted again while their old homes ran.
- **Cause.** A peer keeps one connection for each key. The old home took it, halted as abandoned, and kept it.
- **Fix.** A home that has halted as abandoned drops all peers, at each start too. Its API still answers. Other halted nodes keep their links, since peers may need their blocks or their evidence.
- **Test.** `test_an_old_home_leaves_its_connections_to_its_successor`.
- **The script** was void, since a recovery now needs `node release --last-witness-is-gone` on emptied homes. A copy with that step holds, and so does its control.
- **What remains.** A second home on the live branch does not halt, so it still competes for connections.
