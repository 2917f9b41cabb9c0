# A dead validator held a staged sweep for ten blocks, and the status said that nobody did

**Found** by a model that ran the bad day on 0.9.0, and then showed it on four validators.

**Cause.** From protocol 6 on a leader plans by the validators' reaches. The status still named the holder by their steps, of which the dead one had as many as anybody.

**Fix.** The holder is now found by the measure that the plan went by. It is the validator or newcomer with the lowest reach, if the block came as far as that and the median reach is further. One that is present is named only if it is slow, or the block took under a sixth of what the others had ready. That covers the twins: one that is slow to level or to save, and a newcomer.

**Tests.** Those in `producer/src/pace/limiter.rs` and `absent.rs`.

**The wait itself** was fixed later: [a silent validator counts with what it had saved](../../decisions/pace-of-saved-work.md). The script's sweep then took 3 blocks, where it had taken 12.
