# A command that was interrupted at once left its output folder

Found by a test that failed once, on a busy machine.

**Cause.** The folder was made and marked before it was put on the list that an interruption removes. What was left did not open as a snapshot.

**Fix.** The list is locked from before the folder is made, for scratch folders too.

**Test.** `an_interrupted_import_leaves_nothing_that_opens`, unchanged. It does not force the race.
