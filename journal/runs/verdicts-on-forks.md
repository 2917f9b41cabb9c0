# Which suspected forks remain open

The README's known issues describe each open one, and name its test.

| Rows | Verdict |
|---|---|
| K3, K9, K16, K20 to K22, K24, K25, K27 to K29, K35, K38, K41, K43, K77 | Fixed. Each has an entry in `bugs/` |
| K17, K18, an exact clone, K19, K33, K34 | [No node can tell](../decisions/what-no-node-can-tell.md) |
| K23 | [No rule can find the hidden block](../decisions/what-a-draft-can-prove.md). Signing now needs `--accept-loss` |
| K26 | [A disk is refused](../bugs/restarts/k26-memory-folder.md). Files that are copied back into memory stay open |
| K30, K31 | [Fixed from protocol 5 on](../bugs/recovery/k30-loss-of-an-early-release.md), and K31 from protocol 4. The frozen protocols [cannot change](../decisions/what-no-node-can-tell.md) |
| K32 | See `bugs/clocks/` |
| K36 | Did not happen. `a_validator_that_alone_took_a_stale_recovery_comes_back_by_itself` covers the first case. A restored home that a loss did not name halted with its remedy in one scripted run, without a change of roster |
| K37 | Did not happen in `a_true_word_counts_although_the_only_holder_of_the_last_block_is_off`. That shows the last block. The one before it was not tried |
| K39 | It is the fix of K30's kind, which `the_tag_is_required_for_good_...` demands: a payment with no tag may be a lost one. The false tag was not tried |
| K40 | No node can tell. A key whose machine has rebooted may have voted, and `test_slips_in_a_founding_...` demands the refusal |
| K42 | Did not happen in `a_follower_that_has_halted_a_fork_halts_too` |
| K146 | Its traced cause is removed, but [no test fails without that](../bugs/restarts/k146-votes-before-catching-up.md) |
| K147 | [Fixed in part](../bugs/recovery/k147-given-up-block-in-consensus-storage.md) |

## New seeds

`disasters` 9000000 to 9000299 passed, shortly before the fixes reached their final form. 9100000 to 9100299 ran with remote witnesses, only `images` and `lost-homes`, and K146's fix switched off. Three failed, and later changes have moved their events.

| Seed | What happened |
|---|---|
| 9100252 | K146. A validator caught up to height 2, an informed quorum answered 20 s later, and it voted at once |
| 9100004 | Open. A follower that was emptied at the moment of a recovery got a given-up seal from an upstream node, and halted as an old home. It is of K34's kind |
| 9100058 | A node halted on a disagreement too. Not traced |

9200000 to 9200099 ran with no refill of witnesses. Three failed.

| Seed | What happened |
|---|---|
| 9200038 | Open, like 9100004. A follower was emptied at a loss that undid a change of validators, and halted over that change's block |
| 9200052, 9200064 | A record that was called intact lacked a vote. Both start homes that were left behind, which that judge has since learnt to excuse. [Traced later](seeds-that-might-be-unsafe.md) |

## The testers' scripts

These are the 18 on forks and clocks, and four on halts through witnesses. Each ran once, on real processes.

| Build | Scripts that held | Controls that held |
|---|---|---|
| 1cd20c70 | 20 of 22. Two broke, since an earlier adaptation gave a false word | 22 of 22 |
| With the last fixes of marks and losses, and stamped marks | 22 of 22 | 16 of the 16 that ran |
| 53f146f7, without stamped marks | 10 of the 10 that ran | None ran |

Four later scripts held unchanged on 53f146f7: the replaced process, the given-up block, the second draft and the kept last block. Their controls did not run there.

Only setup was adapted:

- A validator and the witness that it names get each other's keys.
- A node runs while its operator vouches.
- Recoveries are signed with `--accept-loss`. They get `node release --last-witness-is-gone`, except in the two scripts about homes left behind, where that word is false.

The controls of those two and of `move-back-needs-no-release` now end in the same refusal as their scripts, so they show little.
