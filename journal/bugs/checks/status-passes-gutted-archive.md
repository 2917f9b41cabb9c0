# `snapshot status` passed an archive that had lost its blocks

Found by a model that wrote none of the code. A copy without `history/bodies-*.log` got "Every page matches its hash", and so did one whose headers were cut by 10 bytes.

**Cause.** The check asked for each block and ignored that there was none. A damaged last header counts as a torn write, and nothing checked where the archive ends.

**Fix.** `Snapshot::check_archive` needs every block's body, checks each against its header and its parent, and tells whether the last is sealed and ends the migration. `status` prints the range, and exits with 3 otherwise.
`restore` needs only the state, and does not ask.

**Test.** `an_archive_that_lacks_any_part_of_its_migration_does_not_check`.

**Cost.** `status` also exits with 3 on the archive of a migration that is still going on, and says so.
