# Comparing two folds held an account in memory (K100)

**Found** by a model, by reading. It concerns `correction prepare`, the audit of a correction, and a repair's rehearsal.

**Cause.** Those were [the last passes](tools-memory.md) that read a large account whole.

**Fix.** No pass over the ledger can do that now. Both folds go to scratch files, which are compared in step. The calls are packed as before, so earlier corrections keep their roots. Invariants read a large account through a cursor.

**Test.** `two_folds_of_a_large_account_are_compared_in_parts_with_the_same_differences`.

**Still open.** `prepare` runs all of an account's calls together, to check its counts. So its memory grows with the wrong records of one account. The cure is a scratch store for that state, which was not tried.
`known_issue_the_calls_that_correct_one_account_are_tried_in_bounded_memory` shows it.
