# What 0.8.0's fixes cost in capacity, memory and availability

`c420f42b` (0.7.0) and `f3edb2fa` took turns, three runs each with no warm-up, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each made new data and sent its own load. Three networks ran side by side:

```sh
taskset -c 0-10  python3 scripts/benchmarks/capacity.py --rate 9000 --accounts 5000000 &
taskset -c 11-21 python3 scripts/benchmarks/capacity.py --rate 13000 --accounts 5000000 &
taskset -c 22-31 python3 scripts/benchmarks/outage.py
```

| Run | Measure | 0.7.0 | f3edb2fa |
|---|---|---|---|
| 9,000 offered | Transfers carried a second | 9,108, 9,047, 9,071 | **8,196, 7,644, 8,511** |
| | Finality p99 in the worst block, s | 7.6, 7.5, 7.8 | **73, 74, 75** |
| | Peak memory, GiB | 2.2, 2.2, 2.2 | 2.2, 2.2, 2.2 |
| 13,000 offered | Transfers carried a second | 13,624, 13,525, 13,120 | **7,674, 7,565, 7,617** |
| | A voter's median block, ms | 1,264, 1,329, 1,242 | 877, 763, 812 |
| | Peak memory, GiB | 2.8, 2.8, 2.6 | 2.7, 2.5, 2.5 |
| A minute's outage at 3,000 | The slowest payment, s | 81.0, 77.0, 76.9 | 82.1, 78.5, 81.9 |
| | Peak memory, GB | 2.03, 2.00, 2.16 | 2.25, 2.15, 2.02 |

Every answer was checked. No payment was lost or expired, and no block overran, on either commit.

Peak capacity fell by 42 to 44%, where arithmetic had predicted at most 40%. It is the price of [the margin](../bugs/budget/replay-overruns-after-absence.md) that lets a validator take twice as long as it expected. These runs had no fault in full blocks, so they show that price and not its gain.

## H to F

This repeats [an earlier comparison](cost-of-the-margin.md), with `fde68af1`. Every run passed the load's checks.

| Case | Commit | H to F, s | Finality p99, s | Slowest block, ms | Overruns with waits counted |
|---|---|---|---|---|---|
| `none` | 0.7.0 | 12, 12, 18 | 7.0, 7.1, 7.8 | 721, 922, 815 | 0, 0, 0 |
| | fde68af1 | 12, 12, 12 | 7.1, 7.4, 7.0 | 733, 997, 902 | 0, 0, 0 |
| `down` | 0.7.0 | 12, 12, 18 | 7.2, 7.2, 8.1 | 629, 623, 1,089 | 2, 1, 2 |
| | fde68af1 | 12, 12, 12 | 7.0, 6.9, 7.0 | 641, 673, 852 | 1, 1, 2 |

In the third pair the cores waited 145 and 65 s for their host, so its 18 s show no gain. Eight-core validators, provisional upgrades and the building of an index were not timed.
