# The tests that the fixes to backups and archives changed

| Test | Change | Why it is as strict |
|---|---|---|
| `test_a_conversion_of_every_byte_and_a_second_backup_take_little_room` | The restore that must take no room is given `--link` | Its bound is the same, and a plain restore must now share no file |
| `test_pruned_blocks_are_read_checked_audited_and_restored_from_the_archive` | A restore without the last file comes before the whole one | Every assertion stays, and the second restore must go on from the first |
| `a_half_migrated_snapshot_exports_migrates_and_rehearses_a_repair` | `migrate` is told to drop the snapshot's hold and pause | Every assertion stays, and without that it must refuse |
