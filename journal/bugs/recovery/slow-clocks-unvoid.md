# With two slow clocks of four, a lost payment was not void

Found by a model that wrote none of the code, on real processes, in 3 runs of 3.

- **How it showed.** Two replacement machines had slow clocks. After an accepted loss a bank made a lost payment again, and then its old bytes ran too.
- **Cause.** [The bound on void transactions](expired-runs-after-accepted-loss.md) came from the new blocks' stamps. While no quorum of clocks agrees, those only grow by the block time from the last kept one.
- **Fix.** A recovery holds the latest of the validators' clocks, and the bound is at least what that time gives. One right clock is enough. Each validator gives the time at which it first testified to its last block, so operators who draft from the same processes still get one hash.
- **Test.** `slow_clocks_on_half_of_the_machines_bring_back_nothing_that_was_lost`.
- **Cost.** A recovery has eight more bytes. One clock that is ahead shuts out clients that know no tag for that much longer.
- **Not covered.** Every right clock is on a validator that first testified before the lost blocks ended.
