# A restore refused an archive that had no blocks yet

**Found by** a model that tested the archive's fixes. In an archive's first 100 blocks, `snapshot restore --archive` exited with 3.

**Cause.** `check_after` began with the last file of blocks.

**Fix.** An archive that holds only this chain's first file has no later block. An empty folder is still refused, since it may be a wrong path or a missing disk.

**Test.** `test_an_archive_without_blocks_fails_no_restore`.
