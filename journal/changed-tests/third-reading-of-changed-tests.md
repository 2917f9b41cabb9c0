# A second reading of the changed tests, from 7d249d29 to ec56d9c3

A model that wrote none of the changes compared them with the lists of changed and restored tests. It ran nothing, so no edit below was tried.

| Test | What is weaker or unlisted | Smallest edit |
|---|---|---|
| The payday in `test_pool.py` | **Weaker, but listed as strict.** The other member's call comes in the payday's last array. It no longer comes late into a full pool. [An earlier reading](changed-tests-access.md) had that restored | Sign it early, as now. Send `payday` alone, then `[quiet]` in its own request |
| `Devnet.lock_in` in `harness.py` | **Weaker, unlisted.** It judged every lapse. It now judges only the last of up to three. It judges none if the upgrade is enacted before its first look | Have `devnet upgrade` give the heights that lapsed. Apply `was_tried_by` to each, before `look` |
| Eight tests that had no loop around `devnet upgrade` | **Retried.** Row 19 says that the loops are gone. One is now in `give_notice`, so these tests get four notices where they had one. Only K162's entry gives that cost | Judge the same heights there. Say in row 19 that the command repeats |
| `operators_recover_a_chain_by_hand_...` | **Retried, unlisted.** The word had to succeed at once. It is now repeated after any failure | Wait for the node's API, then call `network.run(&word)` once |
| The expected failure on K26 | **Deleted, listed as narrower.** Files that are put back on a tmpfs still bring back an old mark. No test shows that now | Keep `known_issue_a_memory_folder_that_is_restored_without_a_reboot_holds_no_mark` beside the new test |
| The simulator's `pace` checker | **Loosened after a seed failed, listed.** Block H may take no step in any run. The cause was seen only with short blocks and long delays | Excuse H only at block times of 500 ms or less. Or drop `is_enactment`, and make seed 3 of `block-times` an expected failure |
| `test_a_validator_catches_up_after_a_short_pause_...` | **Workload changed, listed.** Each pause now lasts 500 ms, and the fix notices 300 ms. A validator that lags and then pauses for less is no longer tried | Remove the sleep. If that fails, keep the case as a known issue |
| The simulator's check of outdated states | **Looser, listed.** It allows over 31 s if blocks take over 3 s. The bound now comes from the product's `stale_after`, so it would grow with a mistake there | Write the 15 s and the five blocks in the checker |
| `each_member_leaves_room_for_the_next_...` | **Listed in part.** The third member had 8 places and has 1. The counts are still exact | Add that to its row. Limit the list's "No assertion, workload or limit changed" to its first table |
| `no_file_in_a_home_...` | **An assertion was deleted, listed.** This test does not demand its opposite | Give the word through `machine.run(&home)`, not `command` |
| `with_one_block_left_a_transaction_is_accepted_only_...` | Listed, and as strict. Its name is now false, since it forbids every 202 | Say `queued` in the name |
| `a_misled_follower_halts_although_one_upstream_node_is_off`, `a_validator_counts_the_remote_witness_of_a_peer_that_connects_late` | Unlisted, and as strict. They are no longer expected to fail | Add a row |
| `a_restore_archives_a_history_that_was_set_aside` | Unlisted, and as strict. It passes a new argument | Add a row |

The other changes are as strict or stricter. The simulator and `load` excuse less, the pool's counts are exact, and several tests run under more protocols. Most former expected failures keep their steps and demand as much or more. The changed setups of K9, K24 and the freed module are listed with their reasons. The tests of words for stopped homes went with that code, and a new test demands the refusal. The reading covered the changed lines in test folders, `#[cfg(test)]` modules, `crates/testing`, `tests`, the Python client's tests, the pace's cases and the scripts. It did not cover most product code, the unchanged parts of most tests, or the commits one by one. So it could miss a test that was both added and loosened in this range. It did not compare the restored tests with their form before 0.7.0.

## What followed

- **Restored as proposed:** the payday's late call, K26's expected failure, the single word in `operators_recover_a_chain_by_hand_...`, and the checker's own bound on outdated states. `Devnet.lock_in` judges every lapse, by the chain's decisions. The false name is now `with_one_block_left_a_transaction_is_queued`.
- **Left:** the eight tests get the command's longer notices. The `pace` checker's demand of a cause is new, so its excuse for H weakens nothing that 0.7.0 had. K46's test keeps its sleep, and shorter pauses are a known issue. `no_file_in_a_home_...` is unchanged.
- **Races that the reader saw:** five tests now wait for a node's state before they act. The payday signs before its 90 blocks begin, and `test_every_block.py` has 500 accounts, so that its pause finds a migration.
- The recovery page's example needs `--accept-loss` since K23, so its test with one disk no longer adds that option.

Nobody else has read these edits.
