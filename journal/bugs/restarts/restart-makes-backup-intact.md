# A restart turned a backup into an intact vote record

Found by a model that wrote none of the code. Two backups and two remade homes rightly made `recover draft` ask for `--accept-loss`. After a restart of the backups it said that no payment was lost, and one was.

**Cause.** The process renewed the birthmarks whenever the validator was dependable, which took only answers from everybody. The doubt lived on in memory alone.

**Fix.** Consensus renews them, and only once the validator may vote for blocks. Two twins went with it: a home with a record but no birthmarks passed for an original, and a promotion was never synced.

**Tests.** `copies_that_have_all_answered_stay_copies_after_a_restart` on processes, and `a_copy_that_peers_have_cleared_becomes_an_original_only_when_it_may_vote`.
The finder's script is a race, and held in the one run on 0.5.0 that was made for this fix. [The decisions and costs](../../decisions/who-may-clear-a-muster.md) are shared with related bugs.
