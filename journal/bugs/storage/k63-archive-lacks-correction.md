# A migration's archive lacked its correction's blocks (K63)

**Found** by a model that read the code. Once the nodes had pruned those blocks, `verify` could no longer audit the correction.

**Cause.** The archive ended at the first sealed block from F on.

**Fix.** When a correction runs, its migration's archive takes the blocks since its end from the node's history, and grows until the correction ends or is stopped.

**Way not taken.** Growing for as long as the module takes corrections has no bound.

**Test.** `an_archive_keeps_the_blocks_of_a_correction`.

**Cost and limits.** The follower pauses to copy those blocks. If it has pruned some already, it warns, and only a history archive has them.
