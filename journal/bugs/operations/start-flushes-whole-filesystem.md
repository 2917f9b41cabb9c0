# A starting node flushed its whole filesystem

**Found by** the tests, when [commits waited 5 to 8 s](../../decisions/ci-in-lanes.md) beside starting nodes.

**Cause.** The consensus library calls `syncfs`, so that it never reads what a killed process wrote and a power cut could still undo. It has no setting for that.

**A fix that was undone.** The program defined `syncfs` itself, and flushed only its consensus data, state and history. A model that tested it copied a pruning follower's home, started it and cut the power. The index of statements was gone, two times of two, where 0.7.0 kept it. The fault was the list: any list of folders can miss one.

**Fix.** The program defines `syncfs` again, and has no list. It flushes everything that it can reach from the home or from the history archive's folder, through links and at any depth, and every folder on the way there.
It leaves out other filesystems, as the library's call did. A patched copy of the library would do the same without taking a C function's name, but would have to be kept up with each of its releases.

**Tests.** `test_a_starting_node_flushes_only_its_own_files`, and `test_a_starting_node_flushes_all_that_its_home_and_its_archive_hold`, which records each `fsync`. The real power cut was not repeated.
