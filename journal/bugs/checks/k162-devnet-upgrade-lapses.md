# `devnet upgrade` succeeded, and its upgrade then lapsed on a busy machine (K162)

**Found by** a model that read which tests 0.7.0 had weakened (row 19). [The harnesses hid it](tests-miss-the-notice.md) by proposing again. The demo, the drill and eight tests had no such loop.

**Cause.** The command assumed that validators compile within 8 s, and did not look whether they had.

**Fix.** `devnet upgrade`, `devnet return` and the demo wait until a quorum is ready or a validator objects. If the notice ends first, they give twice as long, up to eight times the first, and then fail with the cause. Three loops left the tests.

**Test.** `test_a_module_that_misses_its_notice_gets_a_longer_one` holds the upload back until the first notice has lapsed.

**Not chosen.** Timing a compilation in the command is another guess. A distant height that is then brought forward adds a cancellation to every devnet's history.

**Cost.** The command ends later, by the time that validators need. A trial that is slow now and then costs a second notice and fails only `Devnet.lock_in`, which reads the logs as before.
