# A commit took back pages that were damaged while no commit used them

**Found by** one run in 41 of the random test `any_saved_work_gives_the_headers_of_none`. After a cut of a file that the ledger did not use, the next block's state could not be read.

**Cause.** Staged work can be a patch on a page of the ledger, and so *borrows* that page's file. The store may append to such a file, so its check allowed any change.
That went on after the ledger had given the file up. A block that adopted the work then took the damage into the ledger, where a node finds it by its hashes and has to fetch the state.

**Fix.** Each commit, and a start, notes the version of every borrowed file that the ledger does not use. A change of it then costs only the staged work in it, as for the stager's own files.

**Test.** `no_commit_takes_back_pages_that_were_damaged_while_none_used_them`. The random case failed before the fix, and passes with it.

**Cost.** One `stat` when a borrowed file falls out of use, and none was timed. Such a file has no checksum, so a backup that changes its time costs the work that borrows it.

**What remains.** A change that keeps the file's size goes unseen if it comes while the node is off, or before the work borrows the file. It is then found as any damage to the ledger is.

## Two more, from running the same tests again

Both failed before that fix too, once each in about 30 runs of both tests. Their cases are kept in `crates/ledger/engine/tests/proptest-regressions/`, and pass with the fixes.

| What showed | Cause | Fix |
|---|---|---|
| A commit was refused, which restarts a node | A block's sweep adopted from a file, then met a damaged base, and so marked that file as spoiled | A sweep looks at its files again at its end, and redoes what they spoil |
| An unused file stayed until the next start | The stager's removal of it failed, and had already taken it off the list | It goes back on the list |

## What is open

With all three fixes, `any_saved_work_gives_the_headers_of_none` failed in 2 of 63 further runs, of 96 new cases each. CI runs it once. To replay them, set `PROPTEST_RNG_SEED` to 406 or 708, and `PROPTEST_MAX_SHRINK_ITERS=0`.

In both, the module traps on one account of a fold, and the leader of block H converts under two steps' weight that its stager had counted as staged. Every node agreed on the block.
My guess is a stretch that [cannot be corrected](../../decisions/saved-staging.md#what-was-built), since a payment has made one of its accounts fail, and that the reach still counts. I did not confirm that, and the test is unchanged.
