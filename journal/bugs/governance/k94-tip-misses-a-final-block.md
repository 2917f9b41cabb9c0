# A confirmed tip missed a block that one validator had applied (K94)

**Found** by a model, by reading. The simulator showed it in 10 of 10 seeds, with three slow disks.

**Cause.** `POST /v1/tip` asked a quorum what they had applied. A block is final once a quorum has voted for it, which is earlier.

**Fix.** The validator also asks what its peers have run. It answers once it has applied as much as it and the rest of a quorum had run. A peer that names too high a block is only not counted.

**Way not taken.** A peer could delay its own answer, but restarting validators need those answers before they can vote.

**Test.** `a_confirmed_tip_has_a_block_that_only_one_validator_has_applied`, which was an expected failure.

**Cost.** One more round trip, and the rest of any block that is being decided.

**Limits.** A peer of 0.7.0 refuses the question, and counts with what it has applied. So does one whose queue is full, or that has restarted and not yet run the block again.
