# A cancelled change was reported as decided

Found by a model that wrote none of the code. A change of roster was cancelled and another authorized. `upgrade approve` of the first file exited with 0.

**Cause.** The chain keeps only the latest ending of each kind, and the command took no ending for a good one. It also passed a change that had lapsed, and a pause or ceiling that an upgrade had ended.

**Fix.** All of these exit with 3. A change whose ending is no longer kept counts only if it is in force: its code runs, its protocol has come, or the roster is as it asked.

**Test.** `test_approvals_of_a_change_that_came_to_nothing_do_not_report_success` in `tests/test_motions.py`. No test has the pause or the ceiling.

**Cost.** The approvals of a change that was enacted, and that later ones have replaced, give exit 3 too.
