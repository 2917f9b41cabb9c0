# A backup of a running home passed as an original

Found by a model that wrote none of the code. A slow `rsync` listed the changing birthmark, which was replaced before its turn came. Put back with `--delete`, the home kept only its lasting mark, which was still true.
Three such homes reverted a payment.

**Cause.** Any set of true marks made an original.

**Fix.** An original needs a true changing mark. Without `--delete` the live mark stays, and holds the journal to the vote that it names.

**Tests.** `a_backup_is_known_however_it_is_put_back`, and `a_quorum_that_is_put_back_reverts_nothing_and_says_why_it_waits` on processes. [The decisions and costs](../../decisions/who-may-clear-a-muster.md) are shared with related bugs.
