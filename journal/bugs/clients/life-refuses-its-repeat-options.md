# `tx send --life` refused the options that it had printed

A model found it, testing 0.7.0 from outside.

**Cause.** `--life` conflicted with each of them.

**Fix.** All three together override it.

**Test.** `test_the_block_time_changes_in_a_migration_and_no_payment_runs_twice`.
