# The mirror opened on the cut output of a killed `snapshot balances`

A model found it, testing 0.7.0 from outside.

**Cause.** The command wrote whole lines, so a cut file looked whole.

**Fix.** It uses the export's writer, whose unfinished output never ends with a whole line. A closing line lost, since it would break programs that read each line as an account.

**Test.** `the_balances_are_private_and_end_with_a_whole_line_only_when_finished`.

**What remains.** A finished file that somebody later cuts at the end of a line still passes.
