# Tests that were replaced when marks took the place of birthmarks

A disk alone no longer proves that a validator is up to date. In the toy cluster, `crash` is a power cut with a remote witness, and the new `reboot` also erases the mark.
Every toy run fails on a fork or a double vote. Files are in `crates/node/consensus/tests/network/`, unless a section says otherwise.

## Kept with their faults, seeds and deadlines, and given a twin without the mark

| Kept | Its twin in `reboots.rs`, or its addition in `marks.rs` |
|---|---|
| `a_cluster_that_lost_power_restarts_unattended` | `after_a_power_cut_on_all_nothing_is_signed_or_served_until_a_quorum_is_vouched_for`: silence for an hour on two seeds and four minutes on six, three words a minute apart, and the same deadline |
| `power_may_fail_again_at_any_point_of_the_restart`, `power_may_fail_on_all_at_any_point_of_a_change_and_one_disk_come_back_old_or_empty` | `power_may_fail_on_all_before_or_after_each_write_to_a_witness` |
| `a_validator_that_the_quorum_needs_resumes_from_its_record` | `a_validator_that_the_quorum_needs_resumes_once_it_is_vouched_for` |
| `an_abstainer_resumes_if_the_chain_stalls_meanwhile` | `a_chain_that_stalls_just_after_a_join_goes_on_once_the_joiner_is_vouched_for` |
| `one_disk_may_be_old_or_empty_after_a_power_loss` | `one_disk_may_be_old_or_empty_if_the_others_are_vouched_for` |
| `a_leader_does_not_propose_twice_from_a_disk_that_looks_valid` | `a_leader_with_an_old_disk_stays_silent_until_the_others_go_on` |
| `a_validator_that_slept_through_several_changes_can_complete_a_quorum_at_once` | `a_validator_that_slept_through_several_changes_completes_a_quorum_once_it_is_vouched_for` |

## Kept by name, and changed

| Test | Change |
|---|---|
| `an_old_or_empty_disk_stays_silent_on_a_stalled_chain`, `every_machine_in_turn_can_be_replaced_by_an_empty_one` | The machine loses its mark with its disk. The assertions are the same |
| `an_emptied_disk_is_not_taken_for_a_new_chain` | The emptied validator and the late founder have both lost their marks. With its first mark, the late founder rightly votes |
| `storage_of_the_first_format_still_opens` | The three old homes have no marks, and are vouched for |
| `a_chain_runs_over_tcp_restarts_from_its_files_and_carries_the_largest_block` | Witnesses outlive the restart, and the folder of join numbers is kept with the record |
| `random_disasters_replace_no_final_block_and_need_no_person_within_f` | Stricter: harmed homes are no longer excused for double votes, and images with no later vote are restored too. `random_marks.rs` adds images, moves and reboots of any number |

## Replaced

| Before | It demanded | Now | It demands |
|---|---|---|---|
| `a_vote_that_nobody_saw_can_be_contradicted_from_a_restored_disk_without_a_fork`, `a_home_that_is_known_to_be_a_copy_contradicts_no_vote_that_nobody_saw`, `known_issue_a_restored_disk_can_contradict_a_vote_that_nobody_saw` | One double vote from an image | `a_restored_disk_contradicts_no_vote_that_nobody_saw` | None, with or without the mark. The last test of `marks.rs` shows the one double vote under limits A and B |
| `known_issue_a_validator_that_missed_the_founding_cannot_replace_one_that_stops` | A failure | `a_validator_that_missed_the_founding_replaces_one_that_stops` | The same steps pass |
| `disk_images_from_the_start_of_a_term_wait_for_the_silent_as_long_as_any` | No vote for 10 s | `disk_images_from_the_start_of_a_term_never_begin_it_again` | No vote or read for an hour, with or without marks |
| `a_restored_quorum_waits_for_the_rest_takes_their_blocks_and_names_the_lost_records` | Images wait 10 s, and copies 2 min | `a_restored_quorum_waits_for_the_rest_takes_their_blocks_and_goes_on_only_with_marks` | All wait 2 min. Without marks all name the restored, and with them the chain goes on |
| `homes_that_were_only_moved_wait_until_a_quorum_is_vouched_for` | Nullifies were allowed after two words | The same name | No vote before the third word, and the same deadline |
| `after_a_long_power_cut_all_resume_once_all_have_answered` | All four must answer | `after_a_power_cut_of_a_day_the_chain_resumes_even_if_f_stay_off` | The same deadline with three |
| `journals_that_lack_the_vote_in_the_birthmarks_are_not_intact_and_sign_nothing`, `known_issue_young_images_of_a_quorum_on_rebooted_machines_fork_the_chain` | Silence, and a fork | `images_of_a_quorum_are_not_intact_and_sign_nothing_however_young` | Silence for an hour on both seeds |
| `a_home_that_is_made_again_releases_no_backups_or_old_images_however_often_they_restart` | Silence for four provenances | `a_home_that_is_made_again_releases_no_backups_or_images_however_often_they_restart` | The same with or without marks |
| `copies_that_lack_only_their_votes_to_finalize_do_not_give_up_a_final_view` | No replaced block | The same name | The same, and progress if the marks live |
| `an_aged_home_that_the_quorum_needs_gives_up_an_invalid_block_after_the_originals` | Progress from an old disk alone | `a_vouched_home_that_the_quorum_needs_gives_up_an_invalid_block` | Progress after a word |
| `a_copy_that_peers_have_cleared_becomes_an_original_only_when_it_may_vote` | Not dependable before it votes | `up_to_f_rejoin_with_no_person_and_are_counted_on_only_once_they_vote` | The same for each f of 4 and 7, within three blocks |
| `no_vote_to_finalize_leaves_before_the_birthmarks_name_it` | One kind of vote | `no_vote_leaves_before_the_witness_has_it` | All three, with a distant witness |
| `a_moved_home_that_signed_as_a_change_was_due_becomes_an_original_once_that_has_lapsed` | A doubt that ends | The signer's `a_new_mark_does_not_hold_in_an_epoch_that_may_have_begun_before_it` | A mark holds in its own term at once, and in the next only above its height |
| `founders_that_all_join_again_from_backups_of_their_keys_wait_and_name_the_remedy`, `founders_that_are_all_made_again_from_old_copies_wait_and_name_the_remedy`, `known_issue_founders_that_are_all_made_again_found_the_chain_anew` | Two waits, and a fork | `founders_that_are_all_made_again_never_found_the_chain_anew_even_if_vouched_for` | Silence and a remedy, with or without marks |
| `second_homes_hold_up_a_founding_and_name_the_remedy`, `old_copies_found_a_chain_beside_more_than_f_that_are_new_or_vouched_for`, `copied_keys_found_a_chain_beside_more_than_f_originals`, `copied_homes_found_only_with_everyone_and_homes_from_copied_or_used_keys_never_do` | Founding by provenance | `running_homes_found_a_chain_as_soon_as_a_quorum_has_first_marks` | Silence and a remedy below q first marks, then a block within a block time, and all sign |
| The unit tests of `comeback/rules.rs` and `muster.rs` | The rules of 0.6.0 | `crates/node/signer/src/signer/tests.rs` | The new rules |

## Whole nodes: `originals.rs` became `crates/testing/sim/tests/nodes/rejoining.rs`

Its first twelve tests keep their steps, seeds and assertions. A copy or a remade home is now one without a mark, and "is an original" is now "has a mark in that epoch", as their names say.
The aged home that helped to end its epoch while a fourth validator was off is now vouched for.

| Before | It demanded | Now | It demands |
|---|---|---|---|
| `marks_of_0_5_0_never_show_that_nothing_is_lost`, `backups_that_0_5_0_marked_after_their_last_block_do_not_restart_the_chain`, `a_quorum_of_backups_that_0_5_0_started_does_not_restart_the_chain`, `known_issue_backups_of_all_that_0_5_0_started_fork_the_chain_if_no_file_shows_it` | A loss in the draft, two waits, and a fork | `images_and_backups_restart_no_chain_and_never_show_that_nothing_is_lost` | In all four cases no block, no read, and a loss in the draft |
| `known_issue_a_quorum_of_old_images_forks_the_chain_if_the_rest_missed_its_blocks` | A fork | `a_quorum_of_images_restarts_no_chain_even_if_the_rest_missed_its_blocks` | The same three things, with or without marks |
| `homes_that_0_5_0_marked_go_on_once_all_have_answered_or_one_at_a_time_and_earn_new_marks` | Progress from disks alone | `homes_that_are_updated_one_at_a_time_need_no_person`, `homes_that_are_updated_all_at_once_or_while_another_is_off_wait_to_be_vouched_for` | A roll needs no person. The other cases name `node vouch`, and then make the same ten blocks |
