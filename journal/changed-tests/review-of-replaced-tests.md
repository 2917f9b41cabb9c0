# Review of the replaced tests and the safety argument

A model that wrote none of the code compared the name and body of every Rust and Python test at a525489 and 9398ca60, and the helpers beside them.
79 names were gone, and 34 of those were not spelt out in any list. It then read the signer's argument against the code, and the changes for steady clocks and bound approvals.

## Tests that had become weaker

| Tests | What was lost | Now |
|---|---|---|
| `clocks_are_thirty_seconds_off`, `a_leader_whose_clock_is_ahead_keeps_its_turn_and_the_slot` | Their text was unchanged, but setting a wall clock no longer moves a running validator's time | They accept the clocks too, and pass |
| The clock faults of the seeded runs and of `churn.rs` | The same | The simulator's author changed them to move the steady clocks too. This review did not run them |
| `the_whole_cluster_loses_power`, `validators_that_have_all_moved_meet_again_after_a_loss_of_power`, `after_a_power_loss_on_all_in_the_middle_of_a_vote_no_block_passes_the_budget` | The harness gave them remote witnesses, and they had no twins | Each has a twin with the same steps and no marks, which demands silence until a quorum is vouched for |
| `power_may_fail_again_at_any_point_of_the_restart`, `power_may_fail_on_all_at_any_point_of_a_change_and_one_disk_come_back_old_or_empty` | The test that was listed beside them keeps its marks | The twins are `all_may_reboot_...` in `reboots.rs`. The first starts after the founding, since a home that never voted cannot be vouched for |
| `a_restored_quorum_waits_for_the_rest_takes_their_blocks_...` | The assertion that the restored know no tip | It is back |
| `a_moved_home_that_signed_as_a_change_was_due_...` | Its second half, since a unit test replaced it | `a_moved_home_that_has_joined_completes_a_quorum_after_a_power_cut` |

Three losses remain, which their authors declared. Seed 206263 of `a_slow_validator_keeps_its_budget_in_a_fold` has no scenario. The Python client's fault test pays with `witnesses=1`, and no longer with the default.
Four tests in `void.rs` run only on a recovery as 0.6.0 drafts it. Also, the scripted tests that cut all power only to set up another fault have no twins.

## Changes that the lists did not name

| Tests | Change | As strict? |
|---|---|---|
| Seven tests of `originals.rs` with `original`, `vote_record` or `witness` in their names | Renamed in `rejoining.rs`, with the same seeds and steps | Yes |
| 11 unit tests of `comeback`, and 15 of `birthmarks.rs` and `provenance.rs` | Deleted with their code. The lists name only the files | Not applicable |
| `a_home_that_is_moved_while_another_validator_is_gone_waits_for_that_or_to_be_vouched_for` | It loses its mark, and must name the absent validator | Yes |
| `a_recovery_keeps_a_block_that_only_the_lost_disks_knew_to_be_final` | The lost disks lose their marks too | Yes |
| Every check for a double vote | Votes conflict only within one term, so a recovery with a loss no longer turns the check off | Stricter |
| `a_handover_with_roots_of_its_senders_choosing_is_refused` | It takes any error, since the function now has only one kind | Yes |
| The tests that call `most_items_fail` | They wait for a count of calls, where they slept | The verdict is the same, but the timing changed |
| The pace case "Beside 0.4.0" in `staging.txt` | Deleted, as a test of a peer before 0.6.0 | Not applicable |

## Faults in the product and its argument

| Finding | Evidence |
|---|---|
| A Byzantine testimony could make a recovery keep a block with an early timestamp or a void transaction. All validators took the recovery, and none would vote for the block | Simulated on whole nodes, with a control: no block in 300 s. Fixed: in the same runs all four now refuse the recovery |
| The same testimony could bring back approvals from lost blocks, since the blocks of every recovery were exempt from the check of the branch | Simulated: they decided a motion. Fixed and checked likewise |
| If two of four boot with wrong clocks after a power cut on all, the other two can take that time, and keep it once every wall clock is right | Simulated: timestamps were still an hour wrong 30 blocks later. It is not fixed, and the README now states it |
| The argument said that a node serves nothing older than its start. If only an absent validator holds the last seal, restarted ones serve the block before | Simulated: for six polls, 50 ms apart. The argument now says so |
| An old home that joins a running quorum of an abandoned branch replaces its mark of the live one. Vouching forgets a new mark's bound on later epochs. Votes under 0.6.0 do not reach a mark that exists | Read only. The argument's limits now have all three |

No path was found on which a vote leaves before the witness has it. The library publishes votes only after it syncs its journal, where the barrier holds it. The exception is a repeated vote to nullify, which the signer holds back itself.
No fault was found in the bound of V + 2.

Of the replaced tests on real processes, `restores.rs` and `test_rolling.py` were read and are as strict, but for the cases that their lists drop. The rest were judged by their lists. None was run.
