# Tests that changed with the fixes to the last regressions of 0.10.0

| Test | Change | Why it is as strict |
|---|---|---|
| `a_pool_takes_no_copy_of_a_payment_of_protocol_5_however_many_starts_it_may_have_had` | A new payment must be taken past 256 starts. It had to be refused | That refusal was the regression. Every copy must still be refused, and `a_pool_refuses_a_payment_whose_starts_it_cannot_all_try` has the refusal |
| `known_issue_a_named_payment_is_refused_after_its_copy_among_many_starts` | It lost its prefix and its expected panic | The bug is fixed |
| `after_a_late_block` in the trial's tests | Its last four lines are a function that a new test shares | They do the same |
| `tests/test_depot.py` | It has one more sound module and one more wrong one. `depot-2-query.wasm` was rebuilt, since a line of its source moved | It only gains cases |
| `known_issue_no_block_of_protocol_6_holds_a_copy_of_a_payment_of_protocol_5` | It is now `a_block_of_protocol_6_can_hold_a_copy_of_a_payment_of_protocol_5`, and asserts what it failed on | The rules of protocol 6 are frozen, so the engine cannot change. `a_lying_leader_of_protocol_6_runs_no_copy_of_a_payment_of_protocol_5` shows on four nodes that such a block gets no votes |
| `propose_again` in the simulator's `void.rs` | The lines that make the liar are a function, which that test shares | They do the same |
| `a_disk_that_is_short_in_a_migration_keeps_no_file_of_an_earlier_state` | It also checks what the data tells the API | It only gains an assertion |
| `state/tests/suite/patches.rs` | Three helpers replace the repeated lines that excerpt, spool and damage | They make the same calls in the same order, and each spool lives as long as before |
| `engine/tests/engine/bounds.rs` | It calls `decide_as_released` in place of its own copy, `force` | That builds the same block, and also demands that a decision was recorded |
| `test_one_node_refuses_no_file`, `test_an_answer_about_another_id_is_not_believed`, `test_one_of_two_trusted_nodes_says_that_the_ledger_has_no_decimals_only_alone` | They go through `gives_up`, whose words are now a pattern | A mere timeout passed them. Now the client must name the disagreement or the wrong id, and every try must still say "unknown" |
