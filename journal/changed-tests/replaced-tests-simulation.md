# Tests that were replaced when the simulators became one

Paths are under `crates/testing/sim/`.

## Tests that were pinned to seeds

`tests/overruns.rs` is gone. Its tests are now scripted, in `tests/nodes/staging/expensive_steps.rs`.

`a_slow_validator_keeps_its_budget_in_a_fold` demanded that 14 seeds pass every checker. They had once failed `budget`, for [three](../bugs/budget/budget-in-simulation.md) causes and [a fourth](../bugs/budget/needless-wait-for-staging.md).
Seed 206263 was never traced, so no scenario stands for it. Each cause was [planted](../../experiments/planted-bugs) again, and failed only its own scenario. The budget is 666 ms.

| Planted bug | Scenario | The block then took |
|---|---|---|
| `unreported-staging` | `a_slow_validator_whose_stager_is_held_up_in_a_fold_keeps_its_budget` | 1,128 ms |
| `giants-first` | `a_slow_validator_stages_the_first_step_of_a_fold_before_the_large_accounts` | 782 ms |
| `late-first-piece` | The same | 782 ms |
| `needless-wait` | `a_restarted_validator_does_not_wait_for_the_staging_of_a_block_that_it_can_sweep`, which existed | 11.9 s |

The five known issues keep their names and their conditions. Each seed was traced on 0.6.0, and each scenario fails as its seed did.

| `known_issue_...` | Seed | What the scenario sets up |
|---|---|---|
| `a_very_dear_step_just_after_a_state_sync_fits_the_budget` | 300376 | An emptied validator at half speed gets the state just before a block of one expensive step |
| `a_validator_that_waits_for_staging_keeps_its_budget` | 2000172 | Soon after a restart, its staged files are damaged when it has reported them. This cause was not known before |
| `a_replayed_block_of_two_steps_fits_the_budget` | 2002057 | Leaders give an absent validator at half speed two steps, and it replays them in a slow moment |
| `a_staged_file_that_is_damaged_just_before_its_commit_halts_no_node` | 2000950 | A byte changes between running a block and committing it |
| `a_fold_of_very_dear_steps_ends_in_time_beside_a_silent_liar` | 200516 | A fold that ends within 300 s with all present does not with one silent, and its last 100 blocks take one step each |

`tests/checkers.rs` took its true records from seeds 1, 13, 20 and 21. `tests/seeded/checkers.rs` takes them from two stated scenarios, and keeps every assertion.

## Tests that relied on disks alone

| Test | Before | Now |
|---|---|---|
| Every scripted test that cuts the power | The chain resumes from its disks | The same faults, seeds and deadlines, with remote witnesses |
| Those that restored a copy or made a home again | The harness told the node so | The node is told nothing, and its mark is erased |
| Those that restored a home | A double vote was excused | It is excused only if the old mark comes back too |
| `a_few_seeds_keep_every_promise` | 16 seeds. A rolled-back or damaged vote record excused double votes | The same 16 scenarios with remote witnesses, and no such excuse. A twin runs them without, and operators vouch |
| The fault `Restoration` | A restored quorum is silent for 20 s, or for 8 s if it cannot tell | It can never tell, and is silent for 20 s. `a_restored_quorum_neither_votes_nor_serves_for_an_hour` waits an hour, with and without marks |

## Tests that were only split

`every_validator_votes_again_after_each_change_and_fault`, `no_final_block_is_replaced_unless_operators_signed_for_its_loss` and `no_home_of_a_branch_that_was_given_up_harms_the_chain` are one test for each of their seeds.
The three tests `a_term_is_given_up_whole_or_not_at_all_...` moved to `tests/nodes/power_cuts.rs`, where five tests share the points of each.
