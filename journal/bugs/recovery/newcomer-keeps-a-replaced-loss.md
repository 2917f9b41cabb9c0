# A newcomer that knows a replaced loss neither keeps up nor halts

**Found by** seed 8000194 of `disasters`.

**How it showed.** A validator without a seat learnt of a loss that went back to height 0, and got none of its blocks. The others lost their disks again, and the operators signed another loss to that height, whose handovers left out the first. The newcomer called every live seal bad until its disk was emptied. It served nothing and cast no vote.

**Cause.** A node leaves the terms of an abandoned branch only above the one that its state has reached, and a state has reached the term that begins right after it. The live handovers do not follow from that term. The check that would halt the node needs a sealed block or an epoch's handover, and it has neither.

**Fix.** A node that has never had a seat has cast no vote, so it leaves every recovery in which it holds no block. It does so only for a history whose [quorum answers its nonce](../../decisions/evidence-of-forks.md).

**Tests.** `a_newcomer_leaves_a_loss_that_a_later_one_has_replaced` and `a_newcomer_leaves_a_recovery_that_a_later_loss_gave_up`.
