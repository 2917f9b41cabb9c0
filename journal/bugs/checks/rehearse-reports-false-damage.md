# `rehearse` reported damage on an intact small ledger

Found by a model that wrote none of the code. On 10 to 100 generated accounts it ended with "segment was changed after it was staged", and gave no report.

**Cause.** The warm-up commits a block that it throws away. If that rewrites every page of a segment, the store removes the file. The rehearsal then began from the earlier tree, whose stager borrowed from that file.

**Fix.** After the warm-up the starting state is committed and opened again. A failure of staging is also no longer fatal: it is printed, and staging starts again, as on a node.

**Test.** `a_block_that_rewrites_a_whole_small_ledger_damages_nothing`. The cost is one more commit before the timed blocks.
