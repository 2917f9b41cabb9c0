# `upgrade run` forgot a rollback, and enacted the module again

**Found** by a model, testing 0.9.0 from outside (`upgrade-run-forgets-a-rollback`). After a rollback and another, cancelled proposal, the command said that its upgrade had never run. Its advice overwrote the audit and proposed the withdrawn module again.

**Cause.** The chain keeps only its latest ending, and the command took "the old code runs" for "the new code never ran".

**Fix.** A motion is over only if the chain shows that: its own ending, its withdrawal, or its absence before its height. Otherwise the audit decides, and `NEVER RAN` is a verdict like the others. A folder whose upgrade may have run never starts over.

**Test.** `test_a_folder_keeps_its_backup_and_the_record_of_an_upgrade_that_was_rolled_back`.

**Cost.** After a lapse that a later ending has hidden, the next attempt needs a new folder.
