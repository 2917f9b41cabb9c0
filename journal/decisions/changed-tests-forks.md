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
| The expected failure on K26 | Replaced by `a_named_memory_folder_must_be_on_a_tmpfs` | **It is narrower.** The old one put files back into any folder. On a tmpfs that is an image of memory, which no node can detect |
| The expected failure on K9 | Another user's folder takes the name, or a link without root | The old stand-in was the user's own open folder, which another test demands be refused |
| The expected failure on K24 | Its witness says that no word was given, as a real one does | It also covers a newcomer |
| The expected failures on K18, K35, K43 and K77 | Now pass | K18's also demands the reason, and K77's became three tests |
| `a_quorums_false_word_that_the_old_witnesses_are_gone_forks_the_chain` | Has the prefix `known_issue_` again | Its body is unchanged |
| `a_byzantine_leader_cannot_count_approvals_from_the_lost_blocks` | Shares its body with K31's expected failure | Same steps and assertion |
