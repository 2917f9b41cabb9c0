# Every local user could read the file of balances

A model found it, testing 0.7.0 from outside.

**Cause.** It kept the shell's umask.

**Fix.** The export's writer sets its mode to 600.

**Test.** `the_balances_are_private_and_end_with_a_whole_line_only_when_finished`. The script and its control hold.
