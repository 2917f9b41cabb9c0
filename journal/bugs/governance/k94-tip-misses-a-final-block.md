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
