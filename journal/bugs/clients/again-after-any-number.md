# `--again-after` with a wrong number ran a call each time

Found by a model that wrote none of the code, before the release. With a height in place of the decision's number, every repeat of the command ran the call again.

**Cause.** The command looked for runs after that number, and there are none after one that is still to come.

**Fix.** The number must be that of a decision which ran this call.

**Test.** `test_a_call_runs_once_however_often_it_is_asked_for_unless_the_operators_say_again` in `tests/test_motions.py`.

**Cost.** None.
