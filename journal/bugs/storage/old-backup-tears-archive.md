# Restoring a backup from before the archive made its check fail for good

**Found by** a model that wrote none of the code, on real processes. The archive began at block 191. The follower wrote the snapshot's blocks 26 to 36 there, and nobody had those between.

**Cause.** It archived every block that it held, however far before the first.

**Fix.** Before the first block that an archive ever held, a run of up to 16 blocks, as a snapshot brings, is left out unless more follow.

**Test.** `the_blocks_of_an_old_snapshot_are_archived_only_if_later_ones_follow`.

**Open.** A longer run is still written, since it may be the only copy. The check then names the gap after it, and `--from` passes that: `known_issue_a_long_run_of_old_blocks_opens_no_gap_in_an_archive`. Leaving the run out would lose blocks, and a check that skipped it would miss its loss. Neither was built.
