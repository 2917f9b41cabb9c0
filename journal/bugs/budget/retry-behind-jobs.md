# After a repair, large accounts keep a fold from being staged (open)

**Found** by seed 3000108 of `everything`. The fold fell from about four steps a block to one, for over 150 blocks, and missed its deadline. It never stopped.

**Cause.** After a repair nothing is staged until the parked accounts have been retried. But a step works on the jobs of large accounts before that retry, and payments keep demanding more of them.
So blocks convert all those accounts themselves, and the retry waits.

**Not tried.** The retry could go first, which changes blocks' results and so needs a protocol rule. Or the stager could serve jobs while a retry is due.

**Test.** `known_issue_a_demanded_account_does_not_keep_staging_off_after_a_repair`.
