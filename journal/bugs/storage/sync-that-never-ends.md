# A node downloaded the state again and again

**Found by** seed 3 of `migration` at 5ea7f540, in about half of its runs. A follower needed five blocks for each state sync, and its peers kept two.
So the block after the new state was always gone, and the follower synced again, for all 300 s that it was given.
Real nodes keep at least 16 blocks, which is 4 s at 250 ms, and they keep no more when their disk is nearly full.

**Fix.** A lease on a state also keeps the blocks after it, while that state is among the last 100. A first download may take longer than that, but each later one fetches only what has changed since.
[Pinning blocks without a bound](../../decisions/sync-in-place.md) had been rejected, since the slowest peer would then decide how much disk a validator needs.

**What remains.** A node that cannot fetch the changes of 100 blocks within 100 blocks still never catches up with peers that keep no more.

**Tried.** Counting the 100 blocks from the last request for the state, or for an old block after it, passed the chain's tests. It was left out: by reading, an archiver that keeps asking for a pruned block would renew the lease, and stall pruning. Only a block that is served should count.

**Test.** `the_blocks_after_a_downloaded_state_stay_for_one_window`.

The same seed's log has three panics with `cannot open the blocks: PartitionCorrupt`. The run had flipped bytes in that validator's consensus storage, and it voted again by the end.
