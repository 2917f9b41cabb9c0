# A flood of heavy calls delays other members (fixed)

**Found by** reading, after one run in which others' p99 was 21 s beside a flood. That run's clients shared two cores, so it may have had another cause.

**How it shows.** In the pool's model, a member with a fifth of each block makes its calls ten times as heavy, at the same size. Others then wait for up to 19 blocks.

**Cause.** A share is counted in bytes, which every node knows without running the call. A block is bounded by weight.

**Fix.** A call is [charged what its member's calls have lately weighed](../../decisions/reservations.md). The others wait for one more block at most.

**Test.** `a_flood_of_heavy_calls_delays_only_its_member`.
