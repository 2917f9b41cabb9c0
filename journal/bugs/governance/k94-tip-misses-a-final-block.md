# A confirmed tip missed a block that one validator had applied (K94)

**Found** by a model, by reading. The simulator showed it in 10 of 10 seeds, with three slow disks.

**Cause.** `POST /v1/tip` asked a quorum what they had applied. A block is final once a quorum has voted for it, which is earlier.

**Fix.** The validator also asks what its peers have run. It answers once it has applied as much as it and the rest of a quorum had run. A peer that names too high a block is only not counted.

**Way not taken.** A peer could delay its own answer, but restarting validators need those answers before they can vote.

**Test.** `a_confirmed_tip_has_a_block_that_only_one_validator_has_applied`, which was an expected failure.

**Cost.** One more round trip, and the rest of any block that is being decided.

## Peers that cannot know

A peer of 0.7.0 counted with what it had applied, and so did one that had restarted after its vote.

**Fix.** A refusal no longer counts. A process refuses, and does not count itself, until it has applied a block that was sealed after it began to sign. If too few are left, every validator must show its tip, or the node gives none.

**Test.** `validators_that_restarted_after_voting_confirm_no_tip_before_that_block`.

**Cost and limit.** While one validator is down and fewer than a quorum run this release, its nodes confirm no tip. A node of 0.7.0 that is asked itself still answers by its own rule.

## In a rolling update (open in part)

That limit also made an updated node refuse reads after any pause of over 300 ms.

**Fix.** If no tip is confirmed after a pause, a validator catches up with what a quorum has applied. It is then as fresh as one that was never paused. The test is `test_a_validator_answers_right_after_a_pause_in_a_rolling_update`.

**Taken back.** At first a follower went by an upstream node that serves. A model showed that it then gave old answers if that node was cut off. So a follower of updated validators still refuses for a while after a pause. The test is `test_a_paused_follower_takes_no_word_of_an_upstream_node_that_hears_no_quorum`.

**Cost.** A validator that wakes and hears nobody can take 6 s to refuse a read, where it took 3 s.

**Open in 0.8.0, and gone since no validator votes beside 0.7.0.** `POST /v1/tip` promises more, so governance commands and `verify` get no tip from such a node: `test_a_tip_is_confirmed_in_a_rolling_update_with_one_validator_down`. The silent validator may have applied a block that peers of 0.7.0 have only voted for, and counting their tips was the bug above. Waiting for the node's own next block would be sound, but takes a whole round of leaders, and was not built. It ends once a quorum is updated or the validator returns.
