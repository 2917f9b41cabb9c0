# The trial repeated no scheduled call

**Found** by a model, testing from outside. A module that paid expired holds to their payees passed.

**Cause.** The shadow run took only a block's transactions.

**Fix.** It first runs the scheduled calls that the block's postings name, unless the candidate retires their schedule.

**Test.** `the_shadow_repeats_scheduled_calls`.

**Cost and limits.** It reads the receipts of such blocks. `rehearse` still compares scheduled calls only in examples.
