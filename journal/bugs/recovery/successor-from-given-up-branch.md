# A successor was founded on a branch that a recovery gave up

Found by a model that wrote none of the code, on real processes.

- **How it showed.** `genesis from-snapshot` got the highest snapshot at hand, from before an accepted loss. It said that only later heights were at stake. The new chain lacked a final payment that both named nodes held.
- **Cause.** It compared heights, and headers of one height. The live chain was still below the snapshot.
- **Fix.** It compares the losses that the snapshot and each named node have passed, and refuses if they differ, even with `--accept-loss`.
- **Test.** `a_snapshot_of_another_branch_than_a_named_nodes_is_refused`, in `cli/src/offline/successor.rs`.
- **Cost.** None. A running node of 0.5.0, or a home whose handovers are damaged, is not compared.
