# Tests that changed with protocol 5 and the end of 0.6.0, and weakened ones that were restored

## Changed

| Test | Change |
|---|---|
| Two in `engine/tests/engine/motions.rs`, and `an_advert_is_pinned` | The newest protocol is 5 |
| `the_settings_keep_their_format` | It has `api_open = false`, and demands that settings without the line mean the same |
| The roll call's tests | No answer of 0.6.0 counts, under any protocol. Its messages are no longer pinned, and three others are |
| The pack's test of plain partitions | It lost the way out, with that code |
| `test_rolling.py`, and the half-updated payday | The previous release is 0.7.0. The way back to 0.6.0 became a refusal by name, and a way back to 0.7.0 |
| `test_homes_at_different_snapshots_before_a_lost_change_take_the_first_apply` | Its empty home starts with the handovers, as a home that a command makes does. On a busy machine it once fetched the state of block 6 before it heard of the later term, so the wait for an empty home never ended. No assertion changed |
| The fuzz target `roll-call` | Its seeds are today's call and reply. It waited for ever for an answer to the call of 0.6.0 |
| `test_docs.py` | It reads the known issues from the README |

[The tests that 0.7.0 weakened](restored-tests.md) have their own entry.
