# A restore refuses an archive that has no blocks yet (open)

**Found by** a model that tested the archive's fixes. In an archive's first 100 blocks, `snapshot restore --archive` exits with 3. Nothing is lost, and it works without that option.

**Cause.** `check_after` begins with the last file of blocks. No fix was tried.

**Test.** `test_known_issue_an_archive_without_blocks_fails_no_restore`.
