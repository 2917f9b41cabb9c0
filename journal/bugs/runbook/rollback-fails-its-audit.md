# A rollback failed its audit

**Found** by a model, testing 0.9.0 from outside. After the runbook's rollback from `marrow-v2.1` to `marrow-v2`, `verify` failed, and `upgrade run` said `FAILED` where `UNDONE` is meant.

**Cause.** The earlier module lacks the later one's calls, and its author could not declare that. The commands that sign knew this, and the audit did not.

**Fix.** If an audited upgrade has replaced that very module, the audit only lists its differences, as it does for a return.

**Test.** `test_a_folder_keeps_its_backup_and_the_record_of_an_upgrade_that_was_rolled_back`.

**What remains.** `rehearse`, and an audit that starts between the two upgrades, need `--accept` for each difference.
