# The first version, and where its time went

The tag `first-version` is commit `d0db50b775b2d52569db3bd85c1db94ace844306`. Later versions are measured against it.

## Its figures

`stepwise demo --validators 4 --rate 3000 --block-time 6s`, three runs of each size on an idle 32-core AMD EPYC virtual
machine. In all six the roots agreed, the offline root matched, and nothing was refused, lost or wrong.

| Accounts | Enactment to finish | Slowest block | Finality p99 before / during | Peak memory |
|---|---|---|---|---|
| 1 million | 18, 18, 18 s | 1,193, 1,087, 1,148 ms | 6.9 / 7.0, 6.8 / 6.9, 6.8 / 6.9 s | 1.2 GB |
| 20 million | 204, 246, 240 s | **2,082**, 1,704, 1,665 ms | 14.6 / 7.2, 7.3 / 7.3, 7.1 / 7.4 s | 1.6 GB |

One run failed the budget, in block 3, before the upgrade. Its logs were not kept. A run on other machines showed the same
signs, and there cold caches had cut the first busy block short, and a later one took the backlog of 38,401 calls at once.
[upgrade-day.md](upgrade-day.md) has the margin that followed.

## Against later commits

We alternated the tag with 2f7e48f three times on an idle 32-core machine, with `scripts/bench upgrade --accounts 4000000 --cores 2`
and `--binary`. All six runs passed every check. Times of parts are a follower's medians in ms.

| Run | Enactment to finish | Slowest block | Sweep | Signatures | Execution | Commit | Finality p99 before / during |
|---|---|---|---|---|---|---|---|
| Tag | 204 s | 1,800 ms | 258 | 170 | 374 | 234 | 15.5 / 7.4 s |
| Later | 60 s | 1,573 ms | 599 | 204 | 241 | 128 | 6.8 / 6.9 s |
| Tag | 96 s | 1,518 ms | 415 | 149 | 320 | 239 | 7.1 / 7.2 s |
| Later | 66 s | 1,620 ms | 583 | 194 | 249 | 106 | 6.9 / 6.8 s |
| Tag | 132 s | 1,598 ms | 339 | 153 | 355 | 228 | 7.1 / 7.3 s |
| Later | 96 s | 1,719 ms | 398 | 226 | 308 | 139 | 7.3 / 7.1 s |

The median halved, but the later commit's worst run only equals the tag's best. Each ran its own traffic, and the later one's is
harder, since it draws on all accounts. **Signatures got slower on this machine**; [execution-speed.md](../decisions/execution-speed.md) has what followed.

At 94e7bdf the 20-million run took 120 s. That is one run, on another machine of the same kind, and not alternated.

Earlier we alternated the tag with 52247c9 three times at 8 million accounts, and learnt little. The tag took 90 and 72 s, and the later
commit 66 s, which is inside the tag's range. The last three runs, of both commits, hit our limit of 380 s while the host made
the machine wait 584 to 1,381 CPU-seconds, against 2 to 35 before. We kept no logs of those, so a stall of our own is not ruled out.

## We had the bottleneck wrong

The design experiments had the sweep as the hard part and 18,000 transfers as a few tenths of a second. The sweep came
in about as planned: 0.8 to 0.9 µs of wall time an item on two cores. But a block's 19,800 calls took 1.3 s of CPU on the
development machine and 2 s on a small cloud machine, mostly in the trie. The sweep gets only what they leave.

One block on a 2-core cloud machine, 20 million accounts, 699,000 items swept, in ms of wall time. Each row is one run
of 12 or 15 blocks, and adds to the one before:

| Change | Signatures | Sweep | Execution | Commit |
|---|---|---|---|---|
| None | 210 | 652 | 606 | 473 |
| One signer's signatures in one batch | 168 | 689 | 651 | 423 |
| The allocator keeps freed memory | 147 | 602 | 550 | 354 |
| Prefetch in key order, members in memory (after the tag, with twice the sweep) | 151 | | 458 | |

The allocator gave memory back after a second, so every block faulted it in again. The noise between runs is about a
tenth, so only the signatures and the sum of the rest mean much. [store-speed.md](../decisions/store-speed.md) has the store's part.

**The benchmark flattered.** Live, on two cores of such machines, execution took 550 to 1,100 ms and swung by half from
block to block. Part of the page cache had been evicted, and a third of the CPU time was the kernel's. The pace did its job
and held the sweep at its floor: 35,000 items a block, against 600,000 in a rehearsal of 4 million accounts. Seven of
45 blocks still passed the budget. Tuning will not close that gap. A transfer rewrites two pages and their branch records,
about 3 KB, and the next step is a format that writes a patch.

## A heavy conversion ran on three threads of eight

With Marrow's 120 µs an account, a live run on eight cores swept 19,000 accounts a block. Workers took 32 KB at a time, so
a step had three parts, and the one that crossed the limit ran twice. Parts now shrink with their weight. Twelve steps fell
from 446 ms to 172, light items stayed at 241 and 248, and 750,000 `marrow` accounts took 37 blocks where they had taken 59.

## Clients now give way to blocks

In a tenfold flood on one core for each validator, six blocks passed the budget, by up to 436 ms. With the API on threads
of lower priority, four did, by up to 266 ms. That is one run each, so the gain may be noise, and the overruns remain.

## Against 0.5.0

`stepwise demo --validators 4 --accounts 10000000 --rate 3000 --block-time 6s` ran on three 8-core machines, each with the three builds in another order.
The tag was stopped after about 600 s of migration at 19, 20 and 24%, 0.4.0 took 180, 174 and 210 s, and 8b97e4d took 30 s each time.
With the clients on the same eight cores, the tag's calls filled its budget and its sweep stayed at the floor.
