# What the reserve, and downloads in turn, cost

This compares `c420f42b` (before) with `474c62b4` (after), by [the earlier method](cost-of-the-later-fixes.md#method) with 3 million accounts. Every run passed the load's checks, with nothing lost or wrong.

| Case | Commit | H to F, s | Finality p99, s | Slowest block, ms | Refused at least once | Back after, s |
|---|---|---|---|---|---|---|
| `none` | Before | 6, 6, 6 | 6.4, 6.4, 6.2 | 594, 616, 574 | 2, 3, 6,928 | |
| | After | 6, **12**, 6 | 6.5, 7.5, 6.4 | 682, 1,026, 623 | 0, 0, 1 | |
| `down` | Before | 6, 6, 6 | 6.7, 6.5, 6.3 | 578, 542, 554 | 1,311, 1,497, 1,084 | 5, 5, 5 |
| | After | 6, **12**, 6 | 6.3, 7.0, 6.3 | 631, 789, 638 | 2,246, 3,081, 1,523 | **12, 12**, 6 |

No block overran. Counting waits, one did in each run of `down`, on both commits.

The whole machine used 914, 810 and 844 core-s before, and 861, 939 and 929 after, which is 10% more by the medians. Its cores waited 1 to 2 s for their host before, and 4, 7 and 85 s after.
Both networks were slower in the second run after the change, so the machine may have been.

**The later returns were no regression.** `down` ran again with one core a validator, half of the accounts and half of the traffic. On 0.7.0 the two validators were back after 13 and 13 s, and then 3 and 3. At `1cd20c70` it was 6 and 12, 13 and 5, and 6 and 12.
Where the logs were read, the slow ones had replayed everything after 5 to 6 s, like the fast ones. In the run that was polled they served from then on, but voted only one or two blocks later.
A started validator signs only from the third view after the highest certificate, in both releases, so this figure moves in whole block times.

0.7.0 refused 6,928 payments in one run with no fault, so [those refusals](../bugs/pool/first-traffic-is-queued.md) were no regression.

**Not timed,** since they came later: the tip that waits for a block which is being decided, the wrapper around each API connection, and the leader's copy of governance messages. These networks have no remote witness, which now reads a small file for each vote.
