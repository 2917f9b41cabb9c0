# A node's own commit can cost it all that it has staged

**Found by** seed 8000062 of `features`. A validator with a sound disk logged that a file "was changed after it was staged". It lost 27 steps, and waited 912 ms with a budget of 333.

**Cause.** Staged entries are patches for pages in the store's files, which the stager pins only when it writes a piece. If a commit has emptied such a file since the piece's base, the pin comes too late, and the store removes the file. The next check takes that for damage.

No data is lost: a commit that takes up such patches writes their pages again. `patches_that_were_spooled_after_their_pages_went_are_committed_whole` shows that.

| Cure, not built | Why |
|---|---|
| Let the check pass | The commit would then copy those pages inside its budget, at a cost that nobody has measured on a large ledger |
| Drop only that piece | The stager would have to ask whether the store still has the file, and a commit under way can overtake the answer |

**Fix.** Neither was needed once work was [saved](../../decisions/saved-staging.md). The stager holds the commit that it converts, and a held commit's files keep their names. So the pin is never too late, and the next commit takes the file back without a copy.

**Test.** `a_stores_own_commit_spoils_nothing_that_is_staged`.
