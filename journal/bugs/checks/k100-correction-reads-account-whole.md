# Comparing two folds held an account in memory (K100)

**Found** by a model, by reading. It concerns `correction prepare`, the audit of a correction, and a repair's rehearsal.

**Cause.** Those were [the last passes](tools-memory.md) that read a large account whole.

**Fix.** No pass over the ledger can do that now. Both folds go to scratch files, which are compared in step. The calls are packed as before, so earlier corrections keep their roots. Invariants read a large account through a cursor.

**Test.** `two_folds_of_a_large_account_are_compared_in_parts_with_the_same_differences`.

**The calls.** `prepare` also ran all of an account's calls together, to check its counts. It now runs 256 at a time, and commits what they leave to a scratch store.
`the_calls_that_correct_one_account_are_tried_in_bounded_memory` bounds the waiting calls, and finds a miscount across batches. The process's memory was not measured.
