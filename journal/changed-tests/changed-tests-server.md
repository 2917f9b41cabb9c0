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
| `each_member_leaves_room_for_the_next_and_all_leave_some_for_operators` | It pinned that a fourth member gets nothing. Ten now get some. **The third gets 1 place of 64, where it had 8**, since an eighth is kept for those that hold nothing |
| `lifecycle`'s tests, `golden.rs`, `checkers.rs`, `faults.rs`, `chain`'s `epochs.rs` | They name the new fields and the new error, in place of words |
| The pool's tests | They make labels with `Label::new`, and not in the form of 0.6.0 |

## With the last fixes of halts

| Test | Change |
|---|---|
| `the_chain_outlasts_newcomers_that_die_just_after_confirming`, `test_the_refusal_of_long_headers_names_the_chain` | They are no longer expected to fail |
| `the_frames_of_arm64_are_read` | The same, with six more prologues |
| `a_heavy_block_that_nobody_staged_is_not_swept_in_memory` | The same. It calls `stage_if_heavy`, as the two callers now do, and runs two blocks on a larger ledger. Its bound is unchanged |
| `each_member_leaves_room_for_the_next_and_all_leave_some_for_operators` | It pinned that an eleventh member gets nothing. A hundred now get some |
| `only_a_panic_in_a_read_is_survived` | It went with its file. `a_panic_in_work_that_a_request_hands_to_the_node_is_a_refusal` has its assertions, and also covers the node's threads |
| `no_file_in_a_home_...` | It again asserts that a copy lacks its mark before the release, in all three cases |
| The expected failure on a flipped bit in a staged file | Its steps moved to a helper that a new test shares. It opens the store read-only, since it had failed on the lock and could not see a fix. It flips a page alone, since a commit does refuse a damaged branch |
| `test_every_block.py`, `the_channels_numbers_are_pinned` and its neighbours | The readers moved to `story.py`, and a `Directory` takes a context |
