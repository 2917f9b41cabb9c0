# Existing tests that the fixes of the API changed

No assertion, workload or limit changed.

| Where | Change |
|---|---|
| `crates/ledger/types/src/api/excerpt.rs` | The stand-in ledger also plays the module, and names the accounts under `from`, `to` and `a` |
| `crates/node/server/src/routes/feed/page.rs` | The helper `read` is split, so that a new test can see the pages |
| `crates/ledger/engine/tests/engine/due.rs` | The helper `upgraded` is public |

## With the later fixes of halts

| Test | Change |
|---|---|
| `a_leader_leaves_out_a_call_that_meets_a_bug` | It is no longer expected to fail. It has four bad calls among forty, and also checks the block and what is set aside |
| `the_module_of_a_cancelled_upgrade_is_freed` | The same. It has a cache of its own, and asks for the freeing as the process does, in place of idling to block 300. It also checks that a pending module stays |
| `a_replayed_greeting_keeps_no_validator_out`, `test_a_rebuilt_home_takes_the_token_that_its_followers_have` | They are no longer expected to fail |
| `test_headers_past_the_limit_get_a_problem` | The same, with two more sizes and a check of the cause |
| `each_member_leaves_room_for_the_next_and_all_leave_some_for_operators` | It pinned that a fourth member gets nothing. Ten now get some |
| `lifecycle`'s tests, `golden.rs`, `checkers.rs`, `faults.rs`, `chain`'s `epochs.rs` | They name the new fields and the new error, in place of words |
| The pool's tests | They make labels with `Label::new`, and not in the form of 0.6.0 |
