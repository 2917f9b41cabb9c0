# A node downloaded the state again and again

**Found by** seed 3 of `migration` at 5ea7f540, in about half of its runs. A follower needed five blocks for each state sync, and its peers kept two.
So the block after the new state was always gone, and the follower synced again, for all 300 s that it was given.
Real nodes keep at least 16 blocks, which is 4 s at 250 ms, and they keep no more when their disk is nearly full.

**Fix.** A lease on a state also keeps the blocks after it, while that state is among the last 100. A first download may take longer than that, but each later one fetches only what has changed since.
[Pinning blocks without a bound](../../decisions/sync-in-place.md) had been rejected, since the slowest peer would then decide how much disk a validator needs.

**What remained (K70).** A node that could not fetch the changes of 100 blocks within 100 blocks still never caught up with peers that kept no more.

**Its fix.** The 100 blocks count from the last time that a peer was given some of the state, or an old block after it. Once the history takes half of its room, only the last 100 are kept, so a slow peer cannot fill a disk.

**Wrong guess.** The first attempt counted requests. An archiver that kept asking for a pruned block would then have stalled pruning.

**Tests.** `the_blocks_after_a_downloaded_state_stay_for_one_window`, `a_sync_that_takes_over_a_window_still_finds_its_next_block` and `asking_for_a_pruned_block_keeps_no_other`.

The same seed's log has three panics with `cannot open the blocks: PartitionCorrupt`. The run had flipped bytes in that validator's consensus storage, and it voted again by the end.
