# A kept block's sweep was held in memory (K11)

**Found by** a model, by reading. It never showed.

**Cause.** A recovery's check of a kept block, and `genesis from-snapshot`, ran a block of seven blocks' weight with no stager.

**Fix.** Both stage a heavy block first, as a start does. The recovery uses the node's store, and the command a scratch folder beside `--out`.

**A full disk** was the third suspect. A block that waits is staged even inside the disk's reserve. If that write fails, the commit has no room for the same pages either.

**Test.** `a_heavy_block_that_nobody_staged_is_not_swept_in_memory` counts the weight that stays in memory, for two blocks with no commit between them. No memory was measured.
