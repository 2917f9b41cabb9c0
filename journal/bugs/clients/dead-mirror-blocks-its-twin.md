# A dead mirror's lock stopped the other copy

A model found it, testing 0.7.0 from outside.

**Cause.** PostgreSQL kept its session until TCP gave up.

**Fix.** `run` sets time limits on its session, and says when it waits for a lock. It also waits for a standby to be promoted (K60).

**Test.** `test_a_mirror_outlasts_a_standby_a_twins_lock_and_a_publication`. Only the script cuts the network.

**A copy that is paused in a `COPY`** is not idle, so those limits missed it. The other copy now ends such a session of its own role after 30 s. The test is `test_a_mirror_outlasts_a_twin_that_is_paused_in_a_copy`.
