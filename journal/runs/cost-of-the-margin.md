# What the margin, the lists of owners and the guards against panics cost

This compares `c420f42b` (before) with `50ac50ea` (after), by [the earlier method](cost-of-the-later-fixes.md#method) with 5 million accounts. Every run passed the load's checks, and H to F took 12 s in each.

| Case | Commit | Finality p99, s | Slowest block, ms | Overruns with waits counted | Back after, s |
|---|---|---|---|---|---|
| `none` | Before | 7.2, 7.2, 7.2 | 717, 692, 664 | 0, 0, 0 | |
| | After | 6.8, 6.8, 7.1 | 665, 762, 669 | 0, 0, 0 | |
| `down` | Before | 7.2, 7.1, 7.3 | 617, 601, 599 | 2, 2, 2 | 12, 12, 12 |
| | After | 7.0, 6.9, 7.1 | 666, 810, 664 | 1, 1, 2 | 7, 8, 9 |

Without waits, no block overran. The whole machine used 1,210, 1,072 and 1,063 core-s before, and 1,051, 1,092 and 1,101 after. Its cores waited 1, 25 and 2 s for their host before, and 1, 44 and 12 s after.

**Not timed:** peak capacity, which the margin lowers by up to 40% by arithmetic; the comparison of owners after a repair; a node that is short of memory; and a lock and a scan of motions in each block, which came later.
