# A starting node flushed its whole filesystem

**Found by** the tests, when [commits waited 5 to 8 s](../../decisions/ci-in-lanes.md) beside starting nodes.

**Cause.** The consensus library calls `syncfs`, so that it never reads what a killed process wrote and a power cut could still undo. It has no setting for that.

**Fix.** The program defines `syncfs` itself, and flushes only the folder that the library names. State and history had gained from the wider flush, as after a restore with `cp`, so the node flushes those and the home's own files too. A fork of the library, or storage of our own for it, would be far more code.

**Test.** `test_a_starting_node_flushes_only_its_own_files`.

**Cost.** One `fsync` for each of those files at a start.
