# Tests that changed with the fixes to the history archive and to halts

| Test | Change |
|---|---|
| The order of halts, in `crates/policy/lifecycle/src/tests.rs` | Its halt of a branch that was given up now begins with a fork's words, as every real one does. The assertions are the same |
| `addresses_that_never_finish_their_handshakes_keep_no_validator_out` | Its helper returns the count, and can replay a greeting for another test. The load and the expected count are the same |
| The sync messages' encodings, in `crates/node/chain/tests/chain/golden.rs` | Two more rows |

`test_reads_of_a_silent_bucket_are_refused_and_hold_up_no_others` waited for any file in the archive, and meant a file of blocks. A follower now [leaves a chain file at its start](../bugs/storage/young-archive-fills-mount-point.md), so it waits for `*.blocks`. Its assertions are unchanged.
