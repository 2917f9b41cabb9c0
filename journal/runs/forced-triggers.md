# Tests for triggers that no test forced (K166)

| Trigger | Test |
|---|---|
| [A panic in consensus](../bugs/restarts/voting-after-panic.md), in a real process | `test_a_validator_halts_when_consensus_panics_and_votes_again_by_itself` |
| [An instant interruption](../bugs/operations/interrupted-at-once.md) | `no_folder_is_made_while_an_interruption_holds_the_list` |
| [A failed `accept`](../bugs/operations/known33-handshakes-from-many-addresses.md) | `a_listener_pauses_after_a_failed_accept_and_then_takes_the_caller` |
| [The end of a download's sample](../bugs/budget/replay-after-sample.md) | `a_sample_of_the_state_leaves_no_request_open` |
| Those of eight void scripts | [Each had one already](release-0.7.0.md) |
| [The race in `devnet recover`](../bugs/operations/devnet-recover-races.md) | **None.** The command starts its own nodes, so a test has no place to hold one back |
| A node's limits on memory | **None.** A measured peak depends on the machine. `tests/test_memory.py` covers only a fold |

The four new tests are of fixes that 0.7.0 has, and were not run without those fixes.
