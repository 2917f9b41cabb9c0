# Tests that were replaced when witnesses took the place of birthmarks

These ran on real processes or real files. Each demanded that a disk alone be believed, or ran a release before 0.6.0.

| Test | It demanded | Now |
|---|---|---|
| `a_quorum_that_is_put_back_reverts_nothing_and_says_why_it_waits` | Three restored homes wait for the fourth by name. Once it runs, all fetch its blocks and ask for a recovery. There were five ways to restore | `a_restored_quorum_without_marks_reverts_nothing_and_says_why_it_waits` demands the same after a reboot, and that none votes. There the three name their remedy and not the fourth, which cannot help them. `a_restored_quorum_with_marks_waits_for_the_last_blocks_and_keeps_them` demands the same wait, and then new blocks with the old ones kept. Two of the five ways differed only in their birthmark files, and are gone |
| `copies_that_have_all_answered_stay_copies_after_a_restart` | Three copied homes name `node vouch` and are not intact, twice | `homes_that_have_all_answered_still_lack_marks_after_a_restart` demands the same of three rebooted machines |
| `a_quorum_that_was_moved_goes_on_without_the_rest_once_operators_vouch_for_it` | Three moved homes go on after vouching | `test_a_quorum_that_was_moved_goes_on_once_operators_release_and_vouch` adds the release, the refusal of a backup, and silence from the homes left behind |
| `only_the_first_home_from_the_original_keys_may_found_a_chain`, and the tests of a copy's age | A second home, or an old copy, founds nothing without vouching | `test_slips_in_a_founding_need_no_vouching_and_it_cannot_be_repeated` and `the_first_mark_is_handed_over_once`: any home founds once, and none twice, even with vouching |
| `a_disk_that_goes_back_under_a_running_machine_is_known_and_cannot_be_vouched_for` | `node vouch` refuses a home that lacks a vote which the machine remembers | The test of the move demands it of the command |
| The other unit tests of `birthmarks.rs` and `provenance.rs`, `birthmarks_of_0_5_0_still_tell_a_copy_from_a_home_that_may_be_an_original`, half of `names_and_birthmarks_keep_their_format`, and two assertions in `cli/tests/devnet/roster.rs` | The format and meaning of birthmark files | Deleted with the code. Nothing reads those files, and homes that have them still open |
| The released networks in `cli/tests/released` | They resume, after `node vouch` if they have birthmarks | All resume after `devnet up --vouch`. The checks are unchanged |
| `test_a_released_network_is_rolled_and_takes_the_new_protocols` | 0.4.0 and 0.5.0 roll under load and reach protocol 3. A motion lapses behind a leader of 0.5.0 | 0.6.0 rolls under the same load and reaches protocol 4. The check that needs 0.5.0 as a peer is gone |

Three more set-ups now release the marks of the homes that they destroy or restore, and keep every assertion. With the marks alive the chain needs no recovery, or knows exactly what was lost.
They are `a_chain_that_lost_most_disks_goes_on_under_its_id_with_every_final_block`, `operators_recover_a_chain_by_hand_only_with_enough_signatures_and_open_eyes`, and `lose_the_blocks_of` in `tests/test_disasters.py`.
The fuzz target `roll-call` erases the mark together with the disk, for the same reason.
