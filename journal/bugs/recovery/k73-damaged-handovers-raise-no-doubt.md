# A home with damaged handovers was not compared with a successor's snapshot (K73)

**Found** by a model that read [an earlier fix](successor-from-given-up-branch.md). It was not shown on real processes.

**Cause.** `genesis from-snapshot` passed over such a home's recoveries in silence.

**Fix.** It names that home as a doubt, so the command needs `--accept-loss`.

**Test.** `a_home_with_damaged_handovers_leaves_the_snapshots_branch_in_doubt`.

**Cost.** None.
