# One upstream node that missed a loss halts an empty follower

**Found by** seed 7100117 of `disasters`.

**How it showed.** A loss gave up the epoch in which node 4 had joined. That node kept the epoch's handover, and had not yet heard of the recovery. An emptied follower asked it and the four live validators, and stored that handover. It refused the live states for 29 s, and then halted and named the recovery. It never held or served a given-up block.

**Cause.** A node stores the first handover that verifies, and a follower goes back to no earlier epoch, since its upstream nodes may all be lying with former keys. That is the cause of K34, but K34 needs every upstream node to be stale, and here one is enough.

**Fix.** A follower stores a handover only if [a quorum of that history's last term answers its nonce](../../decisions/evidence-of-forks.md). Comparing the upstream nodes would not have helped in this seed, where the recovery had sealed no block yet.

**Test.** `one_upstream_node_that_missed_a_loss_does_not_halt_an_empty_follower`.
