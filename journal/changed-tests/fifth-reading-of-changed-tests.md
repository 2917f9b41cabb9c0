# The fifth reading of changed tests

A model that wrote none of the changes read them, from 66ab3c59 up to 5bc3a15a. It compared them with the lists of changed tests for 0.8.0, and read the new tests for races. It also read the edits that followed [the fourth reading](fourth-reading-of-changed-tests.md). It ran only the two tests that it edited.

| Test or judge | What is weaker, unlisted or doubtful | Smallest edit |
|---|---|---|
| `ids_are_neither_trimmed_nor_merged`, `any_text_survives_both_formats` | **They demand less, listed.** Their first import now has `--keep-ids` and `--keep-memos`. The product refuses such ids on purpose | None |
| `check_files` in `released` | **Looser, listed.** It ignores tabs, but only for releases before 0.8.0 | None |
| `test_known_issue_a_starting_node_flushes_only_its_own_files` | **A passing test became an expected failure** after the fourth reading, since [its fix was undone](../bugs/operations/start-flushes-whole-filesystem.md). The README names the issue | None |
| The fixture of `rehearse/outlook.rs` | **Listed, and as strict.** But its 20,000 calls stay under the 42,000 at which the margin begins. So none of its tests covers that half of `room_to_offer` | Add a case with 60,000 calls |
| `with_its_drawn_costs_that_run_keeps_every_other_promise` | **New, listed.** It allows every overrun, and not only the known one | Allow only one block over its budget |
| Three expected failures: `a_restarted_validator_that_votes_...`, `a_validator_at_half_speed_...` and `a_liar_leaves_a_migration_...` | **New.** They search 240, 32 and 8 seeds for one failure. Their time is simulated, but any change to the node may leave none | Run them on the released commit |
| `known_issue_a_very_dear_step_that_deletes_an_index_...` | **New.** It checks that no item was left to convert. An overrun in a merge would count too | Assert that the block deletes cells |
| `known_issue_a_validator_serves_while_its_witness_is_down`, `known_issue_one_upstream_node_...` | **New.** Each has two cases in one assertion, so a fix of one would not show | One test for each case |
| `test_known_issue_a_mirror_rewinds_...` | **New.** Its chain has had no recovery, and its cursor is made up. A fix that needs a real loss would not make it pass | Stage both losses |
| `lapse` in `test_every_reason.py`, `test_a_validator_answers_right_after_a_pause_...` | **New, and they repeat** until the wanted answer comes. A busy machine needs that, but they would miss a fault that comes only sometimes | Simulate both |
| `test_a_released_network_is_rolled_...` | **Stricter, listed, with a small race.** The check `answers` fails a node that takes over 100 ms to stop serving in a long wait for staging. The other tests with a load have that check too | None, unless it is seen |
| `test_a_paused_follower_takes_no_word_...`, `test_known_issue_a_follower_of_a_chain_that_has_ended_...` | **New.** Any refusal counts, whatever its cause | Check the problem's type |
| `a_check_notices_a_changed_cut_or_missing_file` | **Listed twice.** The judges' list still calls its twin with bodies an expected failure. It was fixed since | None |
| `known_issue_a_lying_leader_passes_only_one_of_two_drafts_...` | **New.** It fails on any second decision. A fix that records a refusal and runs nothing would not make it pass | Look at the call's effect |
| `a_restore_forgets_only_the_comparisons_...` | **New.** It is given the cut. No new test covers `new_cut`, or the call in `restore` | Restore a home after a loss |
| The fix in 43c7fbe6, for a panic in reading a module | **It came with no test** | Add one |

**Mended during the reading.** In two expected failures, a failed assertion of the setup counted as the known issue. They are `test_known_issue_a_mirror_rewinds_...` and `test_known_issue_a_starting_node_flushes_...`. Each now expects only its own cause, and was seen to fail for it.

**K161.** Its fix is as strict. The first check and the first read after the damage must still fail, and only the test's own write is repeated.

The other changes are as strict or stricter, and no new test lacks an assertion. The reading covered the changed lines of test folders, inline test modules and `crates/testing`. It did not cover most product code, the contents of `0.8.0.tar.xz`, or each commit. So it could miss a test that was both added and loosened in this range.
