# In a fold, `rehearse` failed the right repair and then passed a wrong one

Found by a model that wrote none of the code. Every repair of the shipped fold failed, for "answering" `hold_counts`. With the `--accept` that the report offered, a repair that counts holds twice passed.

**Cause.** Whether the old side had that query was asked of the running code. But the code of the old layout answers for a parked account, and lacks it.

**Fix.** Such an account's counts are held against its rows, as in the first rehearsal of the fold.

**Test.** `the_counts_of_an_account_that_a_repair_converts_must_match_its_rows`, in `crates/tools/offline/src/rehearse/tests.rs`.
