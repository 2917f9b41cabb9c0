# Below protocol 3, a lying leader could misuse approvals (K89)

**Found** by a model. A leader could decide a correction behind a lift, or turn an old cancellation on another change.

**Cause.** Honest leaders left such approvals out, but every validator voted for a block that had them.

**Wrong guess.** This was called impossible to fix, since the block is valid and stored history may hold one. But a validator need not vote for every valid block.

**Fix.** Below protocol 3, a validator withholds its first vote from a block with a message that it would leave out itself. It still applies one that the others make final.

**Test.** `a_valid_block_that_misuses_approvals_gets_no_votes`, in the simulator. Its leader uses an outdated removal, which the same check refuses.

**Cost and limit.** On such a chain, a block's approvals are checked twice. A quorum of earlier releases still votes for it.
