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
The gains in the first two rows and in the whole process are within the noise. All are below those of [one-pass.md](one-pass.md), which were measured on a busy Xeon. Every check of the live runs held.
