# After a repair, large accounts kept a fold from being staged

**Found** by seed 3000108 of `everything`. The fold fell from about four steps a block to one, for over 150 blocks, and missed its deadline. It never stopped.

**Cause.** After a repair nothing is staged until the parked accounts have been retried. But a step worked on the jobs of large accounts before that retry, and payments kept demanding more of them.
So blocks converted all those accounts themselves, and the retry waited.

**Fix.** In protocol 5 the retry goes first. Where a pause or the ceiling stops it, demanded accounts still go on. Older protocols are frozen, and keep the delay.

**Cost.** After a repair, a payment on a large account waits for the retry. That was not timed.

**Test.** `a_demanded_account_does_not_keep_staging_off_after_a_repair`.
