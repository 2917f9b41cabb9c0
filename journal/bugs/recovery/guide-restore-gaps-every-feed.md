# A restore by the recovery guide took the last payments out of other nodes' feeds

**Found by** a model, on real processes. A follower was three blocks ahead of the surviving validator, so its snapshot was restored. Every other node then answered 410 for those three blocks.

**Cause.** A snapshot had no block's body, so the others could only take its state.

**Fix.** A snapshot has its last 16 blocks whole, and a restore keeps them. The others replay those. The folder's format is the same, since the audit's archives had whole blocks already.

**Test.** `a_restored_node_gives_its_last_blocks_to_one_that_is_a_little_behind`.

**Cost and limit.** A snapshot grows by 16 blocks. A node that is further behind than that, or gets a snapshot of 0.7.0, still has a gap, and those blocks must be read from the follower.
