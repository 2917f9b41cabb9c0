# A recent snapshot failed a restore from the archive

Found by a model that wrote none of the code, with the script of this name. `restore --archive` exited with 3 if the archive ended at or before the snapshot.

**Cause.** It demanded the block after the snapshot.

**Fix.** `check_after` checks whatever follows a header, which may be nothing. It also refuses blocks that follow another header, before the home is replaced. An archive without any block is still refused, since its disk may be unmounted.

**Test.** `only_blocks_that_follow_a_snapshot_pass_as_its_continuation`.
