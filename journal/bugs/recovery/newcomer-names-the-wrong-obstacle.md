# A newcomer with a mark of another branch named the wrong obstacle

**Found by** seed 8000189 of `features`, in which 52 changes of roster lapsed.

**Cause.** Its witness held a mark of a branch that a second loss had given up. Only its operator's word may replace that. A seated validator asks for the word, but a newcomer logged that it had no mark and that no quorum had answered.

**Fix.** Once a quorum has answered, the newcomer's warning has the same remedy. No decision changed. The simulated operators read no logs, so the seed still fails.

**Test.** `a_newcomer_with_a_mark_of_another_branch_is_ready_only_on_its_operators_word` shows the wait, and that the remedy ends it. No test reads the warning.
