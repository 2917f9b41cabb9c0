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

## The old pace beside the new, both with tiles and one pass

Three alternating runs on an idle 32-core EPYC. The old pace and pool were cef0b4f3 with the cheaper calls applied. The new ones were 570fdb3c, which adopted chunks in one splice and had a cheaper trial. **All six runs missed,** and in all six every answer was right and nothing expired.

| Measure | Forecasts | A fixed limit |
|---|---|---|
| Blocks over the budget, waits included | 1; 3; 1 | 2; 2; 2 |
| The slowest block, always the wandering host's | 2,777; 2,776; 3,639 ms, at H | 2,404; 2,585; 2,119 ms, in the backlog |
| Blocks with a p99 over 10 s; the worst | 0; 0; 7, 20.4 s | 0; 1, 14.9 s; 0 |
| The backlog's worst p99 | 22.6; 22.8; 23.5 s | 17.8; 18.2; 17.9 s |
| H to F | 36; 36; 54 s | 24; 37; 48 s |
| From the upload to F | 175; 175; 192 s | 114; 128; 138 s |

So cheaper calls alone do not save the forecasts: they still miss a host that slows down. The fixed limit kept the budget on that host from H to F, and its overrun has a plain cause.
A full block held 54,000 to 55,000 calls, since busy accounts weigh less, and at a quarter to a half of its speed that host is below the minimum machine. Calls took it 1.5 to 1.8 s, and signatures 0.5 to 0.7.
The other overrun of each run was a wait of a validator that was catching up. The block with a p99 of 14.9 s was not traced. The shorter time from the upload is the trial's gain, and not the pace's.

## With the work saved in the notice

Three alternating runs on an idle 32-core EPYC, of 0.8.0 and 7886e558. Each program sent and judged its own load. **The new build held two times in three.**

| Measure | 0.8.0 | 7886e558 |
|---|---|---|
| H to F, s | 24; 42; 30 | 6; 6; 6, which is one block |
| From the upload, s | 162; 181; 169 | 95; 95; 96 |
| Block times over the budget | 2; 0; 1 | 0; **1**; 0 |
| Blocks with a p99 over 10 s, after the backlog | 1; 1; 2 | None |
| Finality p99 in the migration, s | 8.3; 8.2; 7.7 | 6.7; 6.6; 6.7 |
| The same after F | 7.1; 7.3; 7.2 | **7.5; 8.0; 7.8** |

The overrun was 2,461 ms on the wandering host, in the block after F, with no wait for staging. No payment expired, no answer was wrong, and `verify` passed in all six.
These machines have fast cores, spare memory and a quarter of the accounts, so [60 machines](where-the-time-goes.md) do far worse.
