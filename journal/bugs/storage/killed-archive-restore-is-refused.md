# A killed `restore --archive` could not be run again

Found by a model that wrote none of the code, on 0.7.0. The second run refused the first one's blocks as newer data (K71).

**Cause.** It always installed the snapshot first.

**Fix.** A home that opens, has no recorded halt and stands at one of the checked blocks goes on from there.

**Test.** `test_pruned_blocks_are_read_checked_audited_and_restored_from_the_archive`, which restores twice.

**Cost.** One file is checked twice.
