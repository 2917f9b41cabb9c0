# A new history archive began with an old migration and a lasting gap

**Found by** a model that wrote none of the code, on real processes. The archive got blocks 46 to 50 from the follower's archive of a migration, and then those from 181.

**Cause.** The search for the first block to archive looked in those archives too.

**Fix.** It does so only from the history archive's first block on. The migration's blocks stay where they are, and are never pruned.

**Test.** `a_new_archive_does_not_begin_with_an_old_migration_and_a_gap`.
