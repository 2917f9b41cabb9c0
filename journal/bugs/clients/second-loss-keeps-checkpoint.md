# After a loss that undoes an earlier recovery, checkpoints wait and the mirror cannot rewind (open)

**Found by** a model that tested on real processes, with two accepted losses from the same backups. A checkpoint from between them gets 503 until the chain reaches its height. `stepwise-mirror rewind` is refused, so the bank needs a new mirror.

**Cause.** The restored nodes have forgotten the first recovery. They know neither its seals nor its cursors' mark.

**Considered.**

- To call such a checkpoint void would let a lagging node void a true one from a later set of validators, and answer from the past.
- To send the cursor back to the second loss keeps lost blocks if the first one kept fewer. No node knows where that was.
- The mirror could find the place by each block's hash, which neither its tables nor the feed's calls have.

**Test.** `test_known_issue_a_mirror_rewinds_from_a_branch_whose_recovery_was_lost_too`.
