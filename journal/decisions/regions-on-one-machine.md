# The bad day on one machine

**The problem.** With seven equal validators, 0.8.0 finished the bad day in 54 s with no overrun. On 60 machines it took over 168 s, payments waited 101 s, and 127 block times passed the budget. So the benchmark that guided the pace could not see its faults.

**The benchmark.** `scripts/benchmarks/regions.py` has 13 two-core validators in four regions, 5 million accounts and the standard traffic. A region of three is away for the migration, a fourth validator crashes, one host's speed is drawn anew between a quarter and a half every 3 to 30 s, and the sender holds back its first 12 s.

| Way to add distance | Verdict |
|---|---|
| The kernel's `netem` | It needs root and a module that the test machines lack |
| One relay for each validator, with a port for each region | Chosen. It delays bytes and not packets, so it has no slow start and no cost for 1,500-byte packets |

Payments of the backlog are late before any node sees them. So the first six loaded blocks are excused from the limit of 10 s, and every later block's own p99 must keep it. That is stricter than a p99 over the run.

## 0.8.0 fails it three times in three

On an idle 32-core EPYC:

| Measure | Runs |
|---|---|
| Blocks over the budget, waits included | 1; 2; 1 |
| The slowest block from H to F | 3,008; 2,442; 2,384 ms |
| Blocks with a p99 over 10 s; the worst | 5, 18 s; 1, 12 s; 1, 14 s |
| H to F | 36; 30; 30 s |

Nothing expired, and every answer was right. These are the faults of the run on 60 machines, but far milder: this processor is faster, the ledger is a quarter of the size, and no tunnel shares the cores. So passing it is necessary, and not enough.
