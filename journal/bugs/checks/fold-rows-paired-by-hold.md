# A sound fold failed unless its entries' id was called `hold`

**Found** by a model, testing 0.9.0 from outside (`sound-fold-fails-on-own-ledger`). A fold that reversed the order of 30,000 pledges had 28,126 rows gone, and as many added.

**Cause.** Rows were paired by Marrow's field `hold`, and else by the stored key, which the fold had changed.

**Fix.** One function pairs the rows of small and of large accounts, by the declared `entry_key`. The field `hold` serves only where a module has no schema.

**Test.** `a_fold_that_reorders_a_large_account_passes`.
