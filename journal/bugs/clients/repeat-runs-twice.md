# A repeated `upgrade call` ran twice

Found by a model that wrote none of the code. Three operators got exit 4 in an outage, obeyed it, and moved the money twice.

**Cause.** Drafting looked only at open motions, so after the decision it made a new one.

**Fix.** The command refuses a call that has run in the last 14,400 blocks, and names the decision. `--again-after N` runs it once more, and is itself
safe to repeat, which a bare switch would not be. Exit 0 was rejected: a script that means a second run would lose it in silence. Other commands
report a recent decision that still stands, and exit with 0. A failure after signing says that the approvals may still count.

**Under protocol 2.** The same, since no rule is involved.

**Test.** `test_a_call_runs_once_however_often_it_is_asked_for_unless_the_operators_say_again` in `tests/test_motions.py`.

**Cost.** A script that runs one call twice in a day needs the option. The command reads each decision of that day. Calls that differ in spacing count
as different.
