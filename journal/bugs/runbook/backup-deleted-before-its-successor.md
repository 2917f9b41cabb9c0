# `upgrade run` deleted what it could not replace

**Found** by models, testing 0.9.0 from outside (`killed-runbook-loses-its-backup`, and once by hand). A kill in the renewal left no backup, though the report listed one. The command also took a folder with another program's `progress.json` for its own, and deleted its `backup/`.

**Cause.** `Folder::replace` deleted first and renamed afterwards. Step 1 deleted the backup before it had fetched anything. Any JSON object passed for the progress.

**Fix.** Both folders are renamed before one is deleted, and the next start finishes or undoes a replacement. `RENAME_EXCHANGE` would be shorter, but network file systems lack it. Step 1 deletes nothing, and replaces `before/` only with a snapshot that it will use. A missing backup is made again before H, and the report gives the height that is on disk. A folder is the command's own only if its progress has the fields that every release writes.

**Tests.** `a_kill_in_a_replacement_leaves_the_old_folder_or_the_new`, `another_programs_folder_is_left_as_it_is`, and `test_a_folder_keeps_its_backup_and_the_record_of_an_upgrade_that_was_rolled_back`.

**Cost.** An earlier attempt's backup stays on disk until the new one replaces it.
