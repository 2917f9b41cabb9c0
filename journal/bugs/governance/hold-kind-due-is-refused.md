# `upgrade hold --kind due` was refused

**Found** by a model, testing from outside. The documented brake on scheduled calls exited with 1.

**Cause.** The command asked only whether a member's call has that name.

**Fix.** It also takes each schedule's name, and `due` if there is a schedule.

**Test.** `test_the_six_jobs_run_under_faults_and_equal_one_offline_run`.

**Cost and limits.** None.
