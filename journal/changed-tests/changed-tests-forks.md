# Tests that changed with the rules for words and marks

| Test | Change | Why it is as strict |
|---|---|---|
| `a_home_that_was_remade_or_left_behind_doubts_where_its_mark_is_until_it_is_told` | Replaced by `no_file_in_a_home_lets_a_recovery_give_a_mark_and_a_word_for_that_serves_one_run` | It demanded the bug: no doubt on a machine with the same fingerprint. The new one demands doubt there and in both old cases. A copy of a released home now takes its receipt, where it had needed none |
| `only_an_unused_mark_follows_to_another_witness_and_a_release_stops_the_old_process` | No longer expects a released `witness.json` to end the doubt | The new test demands the opposite |
| `test_a_recovery_gives_no_mark_until_the_earlier_witness_is_released` | Hands the receipt to the node | Same assertions |
| `lose_the_blocks_of` in `test_disasters.py` | Gives `--last-witness-is-gone` to each backup | Same assertions |
| `test_a_recovery_may_be_repeated_while_blocks_come_and_ends_no_later_stop`, `operators_recover_a_chain_by_hand_only_with_enough_signatures_and_open_eyes` | Give that word after the vote record is removed | A word no longer passes to changed data. Same assertions |
| The signer's `settle` | Reports the gap as stored, as the roll call does | A new test withholds it |

`an_old_home_leaves_alone_a_mark_of_a_branch_that_it_does_not_know` is no longer an expected failure. It also demands that the home claims the mark once it knows the branch.

`test_a_recovery_gives_no_mark_until_the_earlier_witness_is_released` has its step of 0.7.0 again: one `node release`, with no receipt. A released home now refuses its own receipt, and the command tells the running node itself.

`test_a_checkpoint_from_a_later_term_stops_vouching_for_a_backup` is no longer an expected failure, and also demands the reason. Its client asks until the node has seen the checkpoint, instead of for 2 s. A new expected failure adds a restart.

## With words only for running nodes, keys at both ends, and no memory on a disk

| Test | Change | Why it is as strict |
|---|---|---|
| Three in `test_disasters.py`, `test_a_quorum_that_was_moved_...`, `backup_that_was_shown_a_later_term`, `operators_recover_a_chain_by_hand_...` | Start the node before they give the word | Same assertions |
| The test of `devnet recover` in `roster.rs` | Leaves no word for a home that it then deletes | The command gives that word itself |
| `a_word_for_a_stopped_home_serves_once_and_not_for_a_backup`, `a_release_takes_back_a_word_that_waits`, the two expected failures on such words, and the stopped halves of `a_word_that_its_process_did_not_use_...` and `no_file_in_a_home_...` | Removed with the code | `test_no_word_is_left_for_a_stopped_home` demands that there is no such word |
| `no_file_in_a_home_...` | No longer expects a word from another memory folder to fail | It now reaches the node, so success is true |
| Tests that name a witness | Also give its key, and the desks know their validators | New tests demand the refusals |
| `strangers_get_bounded_room_and_cannot_keep_out_a_validator` | Replaced by `a_witness_serves_only_its_chains_validators_...` | Strangers get no room |
| Tests that set `STEPWISE_MEMORY_DIR`, and the fuzz target | Use a folder in `/dev/shm` | Same assertions |
| The expected failure on a replaced process | Moved from the signer to real witnesses | The signer alone cannot tell. It demands that the witness stays empty and the run ends. The case of an old image stays an expected failure |
| The expected failure on K26 | It was dropped for the narrower `a_named_memory_folder_must_be_on_a_tmpfs`, and then put back | It is an expected failure again, with its old body |
| The expected failure on K9 | Another user's folder takes the name, or a link without root | The old stand-in was the user's own open folder, which another test demands be refused |
| The expected failure on K24 | Its witness says that no word was given, as a real one does | It also covers a newcomer |
| The expected failures on K18, K35, K43 and K77 | Now pass | K18's also demands the reason, and K77's became three tests |
| `a_quorums_false_word_that_the_old_witnesses_are_gone_forks_the_chain` | Has the prefix `known_issue_` again | Its body is unchanged |
| `a_byzantine_leader_cannot_count_approvals_from_the_lost_blocks` | Shares its body with K31's expected failure | Same steps and assertion |

## With no refill of a remote witness, and the tag after any loss

The first six demanded [the refill that forks](../decisions/what-no-node-can-tell.md#a-witness-comes-back-empty). **They now demand less availability,** and more safety.

| Test | Change |
|---|---|
| `running_validators_refill_witnesses_...` | Is `running_validators_notice_that_witnesses_rebooted_...`. After the same faults it demands the end of both runs, silence, and progress after a word |
| `test_with_remote_witnesses_a_power_cut_...` | Vouches after the power cut on all witnesses. The one on all validators still needs no person |
| `a_mark_moves_to_a_remote_witness_...`, `a_process_that_was_replaced_while_cut_off_...` | Demand that the remote witness stays empty for the last process too |
| `random_images_moves_and_reboots_...` | Restarts a run that has ended, as a node does. Same seeds and faults |
| The simulator's judge `marks` | A validator must stop voting within the 3 s in which it had to refill. It counts as impaired from its witness's reboot on |
| The simulator's judge `halts` | **Looser.** It allows the halt for a lost mark, if the validator has lost its mark or its data. No case in `checkers.rs` has that halt |
| The simulator's judge `catching up` | **Looser,** after a seed failed. It demanded votes of a restarted validator whose witness was down, which the manual forbids (seed 14 of `disasters`). It still demands that it serves |
| The expected failure on the only process and an older image | Removed: it demands the opposite of the test on a replaced process, in a case that looks the same |
| `nothing_that_was_signed_for_the_lost_blocks_runs_...` | Demanded that an untagged payment runs again after 0.6.0's loss, which is K30. It demands the refusal |
| `a_payment_that_becomes_void_in_the_pool_stops_no_block` | The bound no longer rises, so the start of protocol 5 voids the payment. It also demands that the payment does not run |
| `a_payment_that_is_signed_as_nodes_say_...` | Waits 140 blocks, where it waited for that bound to pass |
| The expected failures on a replaced process, K30 and K147 | Now pass. K34's also demands that the follower does not serve |

## Four earlier changes, checked again

| Change | Verdict |
|---|---|
| Homes left behind, in `out_of_sight.rs` | Restored. The form that forks is an expected failure again, and takes a false word. The two ways without one are closed, and their scripts hold |
| The simulated operators emptied validators that were off | Reverted, with K147's fix |
| The check of early votes excuses one block that few hold | Confirmed. A validator cannot know whether a holder is up, and `a_true_word_counts_although_the_only_holder_of_the_last_block_is_off` needs that vote. The judge of answers excuses nothing. It would miss a vote one block early after a holder has answered |
| `node ready` says that a power cut "may need" operators | Confirmed. K43 fixed the count of those that run. A validator that is off may have a remote witness, so "would" could be false |
