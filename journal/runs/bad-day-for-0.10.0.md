# The bad day on 60 machines, for 0.10.0

## The questions

They were written before the runs. Each needs the target's 60 two-core validators and one machine for the clients, since one machine has neither their capped disks, their short page caches nor their cost of sending.

1. Before the work on speed: what holds the fold and `marrow-v4` between H and F when all is staged, what does a real host compute in a slot, and what holds its memory? 0.9.0's runs left no logs of those two upgrades and no profile.
2. After it: do H to F, a block's time, the overruns and a restart meet their musts, and what stands in the way of the rest?
3. What does the pace by saved work cost if nothing is converted before H? One machine cannot say, since the bound comes from what 15 absent hosts can replay.

**Method.** `bad_day.py` took one chain to `marrow-v2` with a payday, through the fold, and to `marrow-v4`. Each figure is one run. [The earlier tables](where-the-time-goes.md) say how the shares and limits are counted. H to F is by `load`, which counts H's own slot.

| | Before: e979b8d5 | After: b329e829 | Must | Limit |
|---|---|---|---|---|
| Seeding, least; median; most | 44; 61; 115 s | 44; 60; 77 s | | |
| H to F: v2 | 24 s | **18 s** | 30 s | 18 s, since a block may rewrite a third |
| The fold | 108 s | **90 s, a miss** | 60 s | The same |
| v4 | 305 s | **56 s** | 60 s | The same |
| From the upload: v2; the fold; v4 | 251; 438; 741 s | 253; **420, a miss;** 458 s | 300; 400; 480 s | 90 s for v2 |
| A block of standard traffic in v2's notice, median | 663 ms | **375 ms,** and 259 ms ahead of it | 460 ms | About 100 ms |
| The same in the payday | About 1,200 ms | About 700 ms | | |
| Overruns: v2 with the payday | 22 | **12, a miss** | Under 10 | |
| The fold; v4 | 100; over 850 | 59; 34 | | |
| From a restart to the first block: v2 | 5.7 to 21 s | **4.1 to 7.3 s** | 10 s | |
| The fold; v4 | 11 to 30; 22 to 48 s | **6.4 to 14; 10 to 32 s, misses** | 10 s | |
| The region votes again: v2; the fold; v4 | 13 to 41; 60 to 95; 110 to 236 s | 12 to 15; 34 to 98; 27 to 53 s | | |
| p99 in the migration: v2; the fold; v4 | 8.2; 20.4; 166 s | 8.2; **19.4; 11.3 s, misses** | 10 s | 6.5 s |
| The giant account's in the fold's worst ten blocks | 31.6 s | **31.2 s, a miss** | 20 s | |
| p99 before; between and after the migrations | 7.6; 152 s | 7.7; 8.6 s | 10 s | 6.5 s |
| The typical payment; the payday's slowest | 5.8; 9.4 s | 4.3; 9.1 s | ; 20 s | 3.6 s |
| The largest node | 6.0 GiB | 2.7 GiB | | |
| A machine sends | 2.4 MB/s | 1.1 MB/s | | |
| Calls and reads, all checked and right | 6.9 and 2.1 million | 5.3 and 1.6 million | | |

**The overruns after the work can be too few.** That build [did not count a replayed block's wait for warm caches](../bugs/budget/waits-that-nothing-counted.md). If every replayed block that came over 2 s after the one before is counted, they are at most 13, 86 and 39.

`verify` passed for all three upgrades, in both runs.

## With nothing converted before H

This ran on 60 other hosts at 57e72918, which counts every wait. Seeding took them 49 to 96 s, with a median of 68. All 2.2 million calls and 0.7 million reads were right, and `verify` passed.

| | 0.9.0 | Now | Must |
|---|---|---|---|
| H to F | 84 s | **288 s, a miss** | 240 s |
| From the upload | 310 s | 522 s | |
| Overruns; the worst | 86 | 21; 2.6 s | |
| p99 in the migration | 8.0 s | 7.4 s | 10 s |

That is the cost of putting the budget before the pace. Blocks took 11 to 30 steps, which is what the absent region was expected to convert in a replay, and the others idled for 68% of the time. All 21 overruns were replays that waited 0.9 to 2 s for staging, and 11 were on one host. So the bound is both too tight for the must and too loose for that host.
**`load` still passed this run,** since it does not fail a block that overruns only by such a wait.

| Phase | Machines | Half | 90% | Last | The last three |
|---|---|---|---|---|---|
| Upload to a full trial | 60 | 22.9 s | 36.3 s | 57.6 s | node61, node115, node80 |
| Upload to H = 47 | 45 | 227.9 s | 228.0 s | 228.2 s | node95, node62, node61 |
| H to F = 94 | 45 | 282.2 s | 282.2 s | 282.5 s | node61, node115, node65 |
| Return to level | 15 | 79.2 s | 110.6 s | 122.2 s | node80, node87, node81 |

| Up to the 90% | Whose | The node computes | Other work, such as sending | Waits for the disk | Stolen | Idle | MB/s read; written; sent | Core-s each |
|---|---|---|---|---|---|---|---|---|
| Upload to a full trial | All | 62%: trial 50%, tokio-rt-worker 5%, command 3%, aside 2% | 8% | 0% | 2% | 28% | 7.5; 3.2; 1.2 | 71 |
| Upload to H = 47 | All | 22%: trial 10%, tokio-rt-worker 5%, command 3%, aside 2% | 8% | 0% | 3% | 67% | 1.6; 3.5; 1.1 | 462 |
| H to F = 94 | All | 19%: staging 6%, tokio-rt-worker 5%, command 4%, aside 2%, api 1% | 9% | 1% | 2% | 68% | 3.6; 13.1; 1.2 | 570 |
| Return to level | All | 47%: staging 16%, command 15%, tokio-rt-worker 9%, aside 6%, api 1% | 17% | 9% | 5% | 22% | 22.9; 36.8; 1.0 | 220 |

| Blocks, in ms | Count | Median | p99 | Worst | Calls | Signatures | Execution | Sweep | Commit | Discarded | Ahead | Its mean kB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Upload to H = 47 | 1711 | 372 | 831 | 1432 | 19979 | 0 | 319 | 0 | 45 | 0 | 179 | 386 |
| H to F = 94 | 2160 | 421 | 946 | 1646 | 20010 | 0 | 344 | 15 | 55 | 0 | 187 | 380 |
| Return to level | 1050 | 861 | 2107 | 2649 | 19996 | 0 | 312 | 10 | 52 | 0 | 336 | 37 |

The largest node held 2.4 GiB, and the smallest page cache 0.6 GiB.

## What stands in the way

- **The overruns to v2.** Nine of the 12 were on one host, which lost 52% of its time to other guests throughout the payday. The other three, of 2.0 to 2.4 s, were replays by the two that crashed. The half-speed host had none.
- **The fold's length.** The giant account took its first four blocks, since an absent validator can convert only 31 of its steps in a replayed block. Its payments wait meanwhile, which is the fold's p99. The rest took 11 blocks where three would do: in each, some validator had levelled only 14 to 370 steps. Machines idled for 58% of that time.
- **The fold's overruns.** All 59 were replays. A chunk of 180 to 370 steps takes 2 to 3 s to level across the blocks since a crash. A tighter [bound](../decisions/pace-of-saved-work.md) would end those and lengthen the fold, so only cheaper levelling in a replay meets both musts.
- **v4's returns wait for the disk,** for 31% of their time: the ledger has 4.3 GB, and the page cache 3 to 5. Four validators waited 13 s for staging in one block, the first after the last item, where the index is stored. Six block times of validators that had stayed overran too.
- **From the upload to H, most of the time is the notice that the node advises.** Nine in ten had tried every item after 27, 78 and 49 s, of 229, 323 and 395.
- **A block takes nearly four times its limit.** [Its profile is flat](../decisions/what-is-left-in-a-block.md). [Running it ahead in pieces](../decisions/work-ahead.md) gained about two more in a benchmark, and is not in the product.
- **No host is a minimum machine.** By their status they carry 1,400 to about 5,300 transfers a second, since the gauge counts the work ahead too.

## What the first run showed

- A voter's block shared its cores with the relaying of that block's shards for its first 350 to 400 ms. A leader ran the same block in half the time. That led to [declining shards](../decisions/declining-shards.md).
- The shadow run took 17% of every machine in v2's notice, with the full trial, and 38% in the fold's. Three validators were not ready by the fold's H. That led to [a cheaper one](../decisions/cheap-shadow.md), and all 60 were then ready.
- [The heap grew with the number of threads](../decisions/heap-of-many-threads.md) until the ledger no longer fitted the page cache. That was most of v4's overruns.
- `load --snapshot GENESIS` refused to start on that chain at about block 350, since no node still showed block 0. It is not traced.

## Where the time went, after the work

The last in each trial were the half-speed host and the one that lost half its time. From H to F the last were the two that had crashed.

### To `marrow-v2`

| Phase | Machines | Half | 90% | Last | The last three |
|---|---|---|---|---|---|
| Upload to a full trial | 60 | 22.1 s | 27.4 s | 50.1 s | node49, node6, node57 |
| Upload to H = 46 | 45 | 228.9 s | 229.0 s | 229.6 s | node49, node38, node6 |
| H to F = 48 | 45 | 12.4 s | 12.5 s | 39.6 s | node30, node31, node6 |
| Return to level | 15 | 11.9 s | 14.9 s | 15.2 s | node22, node15, node26 |

| Up to the 90% | Whose | The node computes | Other work, such as sending | Waits for the disk | Stolen | Idle | MB/s read; written; sent | Core-s each |
|---|---|---|---|---|---|---|---|---|
| Upload to a full trial | All | 77%: trial 61%, staging 5%, tokio-rt-worker 4%, command 3%, aside 2% | 7% | 1% | 2% | 13% | 6.5; 13.9; 1.0 | 53 |
| Upload to H = 46 | All | 31%: trial 10%, staging 9%, tokio-rt-worker 5%, command 3%, aside 2% | 8% | 3% | 3% | 56% | 8.6; 17.7; 1.1 | 463 |
| H to F = 48 | All | 16%: tokio-rt-worker 6%, command 5%, aside 2% | 9% | 12% | 3% | 59% | 30.7; 3.4; 1.4 | 22 |
| Return to level | All | 53%: command 22%, tokio-rt-worker 19%, staging 8%, aside 2%, api 1% | 25% | 7% | 5% | 10% | 33.4; 12.9; 3.2 | 27 |

| Blocks, in ms | Count | Median | p99 | Worst | Calls | Signatures | Execution | Sweep | Commit | Discarded | Ahead | Its mean kB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Upload to H = 46 | 1710 | 375 | 829 | 1518 | 20000 | 0 | 318 | 0 | 48 | 0 | 259 | 391 |
| H to F = 48 | 306 | 676 | 1991 | 2463 | 22906 | 0 | 516 | 0 | 132 | 0 | 284 | 599 |
| Return to level | 105 | 882 | 1712 | 1952 | 20154 | 0 | 565 | 0 | 79 | 0 | 0 | 69 |

The largest node held 2.4 GiB, and the smallest page cache 2.7 GiB.

### The fold

| Phase | Machines | Half | 90% | Last | The last three |
|---|---|---|---|---|---|
| Upload to a full trial | 60 | 54.3 s | 77.7 s | 176.2 s | node6, node49, node43 |
| Upload to H = 127 | 45 | 323.1 s | 323.2 s | 323.8 s | node49, node6, node43 |
| H to F = 141 | 45 | 84.1 s | 84.2 s | 84.6 s | node49, node6, node46 |
| Return to level | 15 | 45.1 s | 56.4 s | 97.9 s | node24, node25, node22 |

| Up to the 90% | Whose | The node computes | Other work, such as sending | Waits for the disk | Stolen | Idle | MB/s read; written; sent | Core-s each |
|---|---|---|---|---|---|---|---|---|
| Upload to a full trial | All | 80%: trial 52%, staging 15%, tokio-rt-worker 5%, command 4%, aside 2% | 9% | 0% | 3% | 8% | 2.0; 23.7; 1.2 | 153 |
| Upload to H = 127 | All | 47%: trial 22%, staging 11%, tokio-rt-worker 5%, command 4%, aside 2% | 8% | 1% | 4% | 40% | 5.2; 14.2; 1.1 | 650 |
| H to F = 141 | All | 21%: command 6%, tokio-rt-worker 6%, staging 5%, aside 2%, api 1% | 9% | 9% | 4% | 58% | 19.7; 5.7; 1.3 | 166 |
| Return to level | All | 46%: command 19%, tokio-rt-worker 13%, staging 7%, aside 5%, api 1% | 19% | 12% | 4% | 18% | 42.8; 12.0; 0.9 | 111 |

| Blocks, in ms | Count | Median | p99 | Worst | Calls | Signatures | Execution | Sweep | Commit | Discarded | Ahead | Its mean kB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Upload to H = 127 | 2430 | 408 | 1097 | 1700 | 20057 | 0 | 345 | 0 | 54 | 0 | 377 | 387 |
| H to F = 141 | 675 | 557 | 1760 | 2527 | 20040 | 0 | 427 | 37 | 78 | 0 | 315 | 549 |
| Return to level | 464 | 850 | 2931 | 3159 | 19982 | 0 | 382 | 0 | 67 | 0 | 212 | 109 |

The largest node held 2.7 GiB, and the smallest page cache 3.3 GiB.

### To `marrow-v4`

| Phase | Machines | Half | 90% | Last | The last three |
|---|---|---|---|---|---|
| Upload to a full trial | 60 | 38.6 s | 48.5 s | 115.1 s | node49, node6, node14 |
| Upload to H = 227 | 45 | 395.4 s | 395.4 s | 395.8 s | node6, node49, node43 |
| H to F = 235 | 45 | 50.1 s | 50.2 s | 54.5 s | node30, node31, node6 |
| Return to level | 15 | 44.4 s | 51.4 s | 52.4 s | node23, node22, node25 |

| Up to the 90% | Whose | The node computes | Other work, such as sending | Waits for the disk | Stolen | Idle | MB/s read; written; sent | Core-s each |
|---|---|---|---|---|---|---|---|---|
| Upload to a full trial | All | 76%: trial 54%, staging 9%, tokio-rt-worker 5%, command 4%, aside 2% | 10% | 1% | 3% | 10% | 1.5; 21.5; 1.3 | 95 |
| Upload to H = 227 | All | 38%: staging 14%, trial 11%, tokio-rt-worker 5%, command 4%, aside 2% | 9% | 4% | 4% | 45% | 14.9; 16.3; 1.1 | 798 |
| H to F = 235 | All | 19%: tokio-rt-worker 7%, command 6%, aside 2%, staging 2%, api 1% | 10% | 21% | 4% | 45% | 57.2; 4.1; 1.5 | 98 |
| Return to level | All | 37%: tokio-rt-worker 13%, command 13%, staging 5%, aside 4% | 13% | 31% | 3% | 15% | 59.2; 6.9; 0.6 | 101 |

| Blocks, in ms | Count | Median | p99 | Worst | Calls | Signatures | Execution | Sweep | Commit | Discarded | Ahead | Its mean kB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Upload to H = 227 | 2971 | 461 | 1097 | 1688 | 20083 | 0 | 390 | 0 | 63 | 0 | 460 | 571 |
| H to F = 235 | 405 | 639 | 2378 | 3385 | 20092 | 0 | 458 | 30 | 121 | 0 | 502 | 582 |
| Return to level | 285 | 978 | 13602 | 14094 | 20313 | 0 | 534 | 0 | 70 | 0 | 552 | 12 |

The largest node held 2.5 GiB, and the smallest page cache 3.0 GiB.

## Where the time went, before the work

### To `marrow-v2`

| Phase | Machines | Half | 90% | Last | The last three |
|---|---|---|---|---|---|
| Upload to a full trial | 60 | 26.1 s | 35.8 s | 57.1 s | node16, node49, node57 |
| Upload to H = 46 | 45 | 221.2 s | 221.2 s | 221.2 s | node43, node49, node51 |
| H to F = 49 | 45 | 18.5 s | 18.5 s | 54.4 s | node30, node31, node49 |
| Return to level | 15 | 23.4 s | 29.6 s | 39.6 s | node15, node16, node17 |

| Up to the 90% | Whose | The node computes | Other work, such as sending | Waits for the disk | Stolen | Idle | MB/s read; written; sent | Core-s each |
|---|---|---|---|---|---|---|---|---|
| Upload to a full trial | All | 74%: trial 54%, staging 9%, command 5%, tokio-rt-worker 5% | 10% | 2% | 3% | 11% | 9.4; 23.1; 2.5 | 70 |
| Upload to H = 46 | All | 39%: trial 17%, staging 12%, command 5%, tokio-rt-worker 4% | 9% | 2% | 4% | 46% | 5.4; 18.1; 2.4 | 445 |
| H to F = 49 | All | 15%: command 6%, tokio-rt-worker 5%, staging 2% | 9% | 19% | 3% | 54% | 49.8; 3.5; 1.8 | 34 |
| Return to level | All | 41%: command 17%, tokio-rt-worker 14%, staging 6%, idle 2%, api 1% | 24% | 15% | 6% | 14% | 42.2; 10.1; 4.6 | 57 |

| Blocks, in ms | Count | Median | p99 | Worst | Calls | Signatures | Execution | Sweep | Commit | Discarded | Ahead | Its mean kB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Upload to H = 46 | 1665 | 655 | 1074 | 1564 | 19902 | 0 | 601 | 0 | 48 | 0 | 0 | 0 |
| H to F = 49 | 395 | 862 | 1708 | 2155 | 21775 | 0 | 711 | 0 | 117 | 0 | 0 | 0 |
| Return to level | 181 | 1124 | 3521 | 7950 | 20747 | 0 | 782 | 0 | 96 | 0 | 0 | 0 |

The largest node held 3.5 GiB, and the smallest page cache 2.6 GiB.

### The fold

| Phase | Machines | Half | 90% | Last | The last three |
|---|---|---|---|---|---|
| Upload to a full trial | 60 | 75.0 s | 114.5 s | 184.3 s | node49, node51, node57 |
| Upload to H = 128 | 45 | 323.4 s | 323.5 s | 323.9 s | node59, node40, node54 |
| H to F = 145 | 45 | 101.8 s | 101.9 s | 102.0 s | node45, node51, node30 |
| Return to level | 15 | 73.0 s | 88.1 s | 94.3 s | node28, node17, node16 |

| Up to the 90% | Whose | The node computes | Other work, such as sending | Waits for the disk | Stolen | Idle | MB/s read; written; sent | Core-s each |
|---|---|---|---|---|---|---|---|---|
| Upload to a full trial | All | 78%: trial 55%, staging 13%, command 5%, tokio-rt-worker 4% | 10% | 0% | 4% | 8% | 3.1; 20.7; 2.4 | 227 |
| Upload to H = 128 | All | 59%: trial 37%, staging 12%, command 5%, tokio-rt-worker 4% | 10% | 2% | 5% | 24% | 7.2; 14.1; 2.4 | 647 |
| H to F = 145 | All | 24%: staging 9%, command 8%, tokio-rt-worker 5%, api 1% | 10% | 13% | 5% | 47% | 34.0; 5.8; 1.9 | 202 |
| Return to level | All | 44%: command 20%, staging 11%, tokio-rt-worker 10%, idle 2% | 15% | 17% | 5% | 19% | 48.4; 9.1; 0.8 | 176 |

| Blocks, in ms | Count | Median | p99 | Worst | Calls | Signatures | Execution | Sweep | Commit | Discarded | Ahead | Its mean kB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Upload to H = 128 | 2430 | 675 | 1259 | 1709 | 20002 | 0 | 610 | 0 | 54 | 0 | 0 | 0 |
| H to F = 145 | 810 | 810 | 1935 | 2747 | 20075 | 0 | 648 | 67 | 79 | 0 | 0 | 0 |
| Return to level | 525 | 878 | 9373 | 12013 | 20065 | 0 | 483 | 7 | 66 | 0 | 0 | 0 |

The largest node held 4.9 GiB, and the smallest page cache 2.6 GiB.

### To `marrow-v4`

The returning region was still fetching the state when these logs were taken.

| Phase | Machines | Half | 90% | Last | The last three |
|---|---|---|---|---|---|
| Upload to a full trial | 60 | 44.8 s | 75.2 s | 87.4 s | node51, node49, node57 |
| Upload to H = 232 | 45 | 424.6 s | 424.7 s | 425.2 s | node6, node31, node34 |
| H to F = 278 | 45 | 301.7 s | 304.1 s | 304.9 s | node40, node4, node59 |
| Return to level | 15 | Never | Never | Never | node15, node16, node17 |

| Up to the 90% | Whose | The node computes | Other work, such as sending | Waits for the disk | Stolen | Idle | MB/s read; written; sent | Core-s each |
|---|---|---|---|---|---|---|---|---|
| Upload to a full trial | All | 75%: trial 46%, staging 18%, command 5%, tokio-rt-worker 4% | 10% | 3% | 5% | 7% | 15.5; 31.2; 2.3 | 148 |
| Upload to H = 232 | All | 41%: trial 16%, staging 15%, command 4%, tokio-rt-worker 4% | 10% | 15% | 5% | 30% | 23.9; 14.1; 2.0 | 855 |
| H to F = 278 | All | 20%: command 8%, tokio-rt-worker 5%, staging 4%, api 1% | 11% | 13% | 6% | 50% | 20.2; 5.1; 2.3 | 612 |
| Return to level | All | 36%: tokio-rt-worker 24%, staging 6%, command 5% | 28% | 21% | 10% | 5% | 43.7; 22.1; 0.4 | 216 |

| Blocks, in ms | Count | Median | p99 | Worst | Calls | Signatures | Execution | Sweep | Commit | Discarded | Ahead | Its mean kB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Upload to H = 232 | 2971 | 974 | 3747 | 5918 | 12289 | 0 | 906 | 0 | 52 | 0 | 0 | 0 |
| H to F = 278 | 2149 | 1115 | 5536 | 8756 | 28673 | 0 | 930 | 48 | 106 | 0 | 0 | 0 |
| Return to level | 104 | 1140 | 15140 | 15818 | 24577 | 0 | 580 | 38 | 72 | 0 | 0 | 0 |

The largest node held 6.0 GiB, and the smallest page cache 0.7 GiB.
