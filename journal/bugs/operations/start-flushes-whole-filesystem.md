# A starting node flushes its whole filesystem (open)

**Found by** the tests, when [commits waited 5 to 8 s](../../decisions/ci-in-lanes.md) beside starting nodes.

**Cause.** The consensus library calls `syncfs`, so that it never reads what a killed process wrote and a power cut could still undo. It has no setting for that.

**A fix that was undone.** The program defined `syncfs` itself, and flushed only its consensus data, state and history. A model that tested it copied a pruning follower's home, started it and cut the power. The index of statements was gone, two times of two, where 0.7.0 kept it.

That is worse than a slow start. A longer list of folders could miss others, such as the home's parents or an archive, so [the patch](../../../experiments/narrow-flush) stays out.

**Test.** `test_known_issue_a_starting_node_flushes_only_its_own_files`.
