# Tiles and one pass, beside 0.8.0

f323352a and 701b7d31 ran in turn, three times each, on a 32-core machine that ran nothing else. `transfer_blocks` had 20 million accounts, files in memory, and timed three blocks. Two runs of `capacity.py` with 5 million accounts went on beside it, on other cores.

| Measure | 0.8.0 | Now | Medians | Must |
|---|---|---|---|---|
| 3,300 calls on two cores, wall µs a call | 27.2; 26.3; 29.0 | 26.1; 28.1; 18.2 | 1.04 times as fast | 1.8 |
| 20,000 | 16.5; 21.5; 21.4 | 17.2; 19.0; 12.7 | 1.24 | 1.6 |
| 200,000 | 12.1; 12.3; 13.6 | 10.6; 10.9; 10.5 | 1.16 | 1.5 |
| 200,000 on eight cores | 5.5; 5.1; 5.7 | 4.0; 4.0; 3.2 | 1.38 | 2.3 |
| The whole process at 3,000 a second, core µs a call | 79.0; 65.6; 61.6 | 64.5; 62.4; 61.5 | 0.95 of the time | 0.67 |
| Transfers carried a second, of 15,000 offered | 7,181; 8,188; 8,806 | 15,098; 15,203; 15,346 | 1.86 | 15,000 |

Only the last row meets its must, over 36 s, with `--capacity 18000`, no overrun and a worst p99 of 8.1 s. Most of that gain is the fixed limit, since 0.8.0's forecast held its blocks back.
The gains in the first two rows and in the whole process are within the noise. All are below those of [one-pass.md](../decisions/one-pass.md), which were measured on a busy Xeon. Every check of the live runs held.

## Again, and where the rest is

701b7d31 and a build from just after cf05c951 took turns on their own cores of a busy EPYC, with the work of `transfer_blocks` on the same blocks. No change in between was meant to speed up a block, so the difference from the table above is the machine's and the method's:
these runs timed 3 to 20 blocks each. The figures are wall µs a call.

| Block | 0.8.0 | Now | Gain | Must |
|---|---|---|---|---|
| 3,300 calls, two cores | 21.8; 19.6 | 15.0; 15.0 | 1.38 | 1.8 |
| 20,000, on a later build | 15.6; 17.0; 15.9 | 10.4; 10.0; 11.1 | 1.53 | 1.6 |
| 200,000 | 11.6; 10.6 | 7.6; 7.9 | 1.44 | 1.5 |
| 200,000, eight cores | 4.7; 15.8 | 4.2; 3.4 | 1.25, without the disturbed run | 2.3 |
| 20,000 in a migration | 17.3; 16.4 | 12.0; 14.3 | 1.28 | 1.5 |
| In a fold | 25.3; 24.3 | 19.6; 21.7 | 1.20 | 1.5 |
| 20,000 with [256 MiB of tiles](../decisions/memory.md) | As above | 15.2; 14.9; 15.8 | 1.04 | 1.0 |

Every gain that is asked for is still missed. A profile of 20,000 calls has these parts.

| Part | Share |
|---|---|
| The store without its hashes | 23% |
| Signatures | 17% |
| The module's code | 13% |
| Copying and comparing | 9% |
| Hashing | 8% |
| The engine; the host's side of the module | 7%; 6% |
| The kernel; the allocator | 5%; 3% |
| The rest | 9% |

No function of the store has over 2%. What the spike lacked is the branch records above the tiles, which a header passes three times: to be read, changed and committed. They are about 14%, nearly all waits for memory.
On eight cores the calls use 11.6 core µs in 2.1, so a third of the cores' time is idle. With none idle the block would take 2.5, which is still only 1.9 times as fast as 0.8.0.

**A live block** of 19,800 calls took 260 to 330 ms on two cores, with all tiles in memory. Its own threads had 60 to 80% of both cores, and consensus, the pool and the API about 20%.
In a follower, the thread that checks signatures on idle cores kept one core for up to 80 ms, while the block ran on the other. That work is needed anyway. Pinning each of the block's threads to a core was not tried.
