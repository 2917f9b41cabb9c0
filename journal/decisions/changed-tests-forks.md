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
