# The mirror opened on the cut output of a killed `snapshot balances`

A model found it, testing 0.7.0 from outside.

**Cause.** The command wrote whole lines, so a cut file looked whole.

**Fix.** It uses the export's writer, whose unfinished output never ends with a whole line. A closing line lost, since it would break programs that read each line as an account.

**Test.** `the_balances_are_private_and_end_with_a_whole_line_only_when_finished`.

**A file that is cut later.** The last line now has a field `end` with the number of accounts, which `init` demands. So it refuses files of 0.7.0 too. The test is `test_a_mirror_refuses_balances_that_have_lost_a_whole_line`.
