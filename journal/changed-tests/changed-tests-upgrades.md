# Tests that changed with the fixes to upgrades

The fees of `marrow-jobs` now gather in the treasury's bucket `owed`, and not in its balance ([K86](../bugs/checks/any-treasury.md)).

| Test | Change | Why it is as strict |
|---|---|---|
| `engine/tests/engine/due.rs`, two tests | They read `owed` | The amounts are the same, and the balance must also be 0 |
| `marrow-jobs/tests/jobs.rs`, the order of calls | It reads `owed` | The amount is the same |
| `known_issue_no_member_can_make_the_treasury_its_own` | It is an ordinary test. It wanted the `open` refused, and now wants the member unable to spend | It checks the loss itself, and that the operators can pay out every cent |
| `sim/src/check/schedules.rs` | The model adds fees to `owed` | Every balance and position is still compared, and so is each account's `owed` |
| `tests/test_across_accounts.py` | The operators pay the fees out before the snapshot. It also holds and lifts schedules | No assertion changed |
| `tests/test_motions.py`, the repeated call | It also repeats with other spacing | Only an assertion was added |
| `cli/tests/released`, the export of 0.7.0's snapshot | It expects one more row, with the keys of the member that added one | Every released row must still be there, the new one is pinned, and no other may appear |
| `vm/tests/check.rs`, the shipped modules | It counts 40 with `faulty/marrow-v2-mirrored`, and `marrow-jobs.wasm` must be named `marrow-jobs-2` | Each sum and name is still exact. `runtime build` refuses the old name, since the module declares changes from it |
| `offline/src/correct/tests/unfinished.rs` | `snapshot balances` must refuse too | Only a refusal was added |
| `known_issue_validators_object_to_a_return_that_changes_a_field` | It is an ordinary test, in the crate `trial`, where the fix is | It has the same chain, demands the field and the account, and has two sound controls |
| `server/src/reports/payments.rs`, the sample | A held call joins the refusals | The expected count is the same |
| The expected failures of K94 and K101 | They are ordinary tests | Their steps and assertions are the same. The second also demands that the difference is shown |
| `test_a_node_whose_old_block_is_new_by_this_clock_gives_no_verdict` | Its stand-in refuses `/v1/tip` as a node that is cut off does, and not as one of 0.6.0 | It has the same forged time and the same exit code. The commands no longer wait for a node of 0.6.0 |
| `test_a_motions_deadline_leaves_the_notice_period` | It also reads the command's deadline | Only an assertion was added |
| The simulator's books | They know numbers and merges, and a read of a name with two meanings must be refused | Without those, every rule is the same. Each account's number is now compared too |
| `sim/src/check/once.rs` | A node below layout 5 may call `merge` malformed | No earlier workload sends that call, and from layout 5 on a refusal still fails |
| The expected failures of K106, K108, K111, K113 and the rollback from protocol 4 | They are ordinary tests | Their steps and assertions are the same. Those of K108 and K111 also demand the kind of the finding |
| The expected failure of K100 | It is an ordinary test, on a real correction's records | It has as many calls and the same bound, after every call. It also demands that a miscount is found |
| `a_busy_node_does_not_deny_the_blocks_that_it_has_run` | It is gone, with the special case that it pinned | That kept a refusal from counting as an answer. No refusal counts now, which `validators_that_restarted_after_voting_confirm_no_tip_before_that_block` demands |
| `the_one_shot_migration_an_export_and_a_successor_are_the_same_from_every_block` | Its first `migrate` accepts the lower cash, as its `verify` does | The module has no schema to declare that in, and `migrate` now refuses what is undeclared. Every assertion is the same |
| `test_a_field_that_no_row_shows_cannot_be_erased` | Its set-up gives `migrate` an `--accept` | Its first module states no value for the added field, which `migrate` now refuses. Every assertion is the same |
