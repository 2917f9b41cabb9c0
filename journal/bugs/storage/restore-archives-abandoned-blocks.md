# A restore archived abandoned blocks

Found by a model that wrote none of the code, with the script of this name. A follower had halted on a branch that a recovery gave up. `restore --discard-newer` from an older snapshot wrote that branch to the archive.

**Cause.** Only handovers told the restore of a recovery, and neither the home nor the snapshot had it.

**Fix.** After a halt on a fork, a seal shows nothing. The restore archives up to the last block that the snapshot's headers or handovers name, and sets the whole history aside.

**Test.** `a_restore_after_a_fork_archives_only_blocks_that_the_snapshot_names`.

**Cost.** Peers must give the archive the blocks between the snapshot and the fork. A home that never heard of the recovery cannot know of it.
