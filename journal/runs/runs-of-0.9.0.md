# The runs of 0.9.0 on separate machines

**The questions,** written before the runs. One machine cannot hold 60 validators with 20 million accounts each, nor their links and disks.

- Now that the trial's scan goes before its shadow run, does the half-speed host finish in the notice?
- What do the replays of a returning region wait for, and what holds the memory in a fold?
- Do 60 eight-core validators carry 15,000 transfers a second through the bad day, and if not, what breaks first?
- On the release's code: each row of the target, with the bad day three times, and once with nothing converted before H.

The method and the limits are those of [the earlier runs](where-the-time-goes.md).

## Before the last fixes: 74eebe62

Two networks ran at once. I profiled three machines of the first for 18 s in the notice, the slow one among them. Both runs were ended early, so **their answers are unchecked,** and I have no finality times.

### Two cores, to `marrow-v2`

Seeding took 54 to 138 s, and node50, with the median of 79 s, ran at half speed. **H to F took 30 s, and from the upload it was 233 s.** The region voted again 22 to 59 s after its restart.

| Phase | Machines | Half | 90% | Last | The last three |
|---|---|---|---|---|---|
| Upload to a full trial | 60 | 31.4 s | 59.7 s | 111.7 s | node27, node50, node14 |
| Upload to H = 40 | 45 | 197.4 s | 197.4 s | 198.0 s | node50, node48, node14 |
| H to F = 44 | 45 | 24.5 s | 24.6 s | 58.1 s | node32, node31, node50 |
| Return to level | 15 | 26.7 s | 36.8 s | 58.1 s | node18, node19, node25 |

| Up to the 90% | Whose | The node computes | Other work, such as sending | Waits for the disk | Stolen | Idle | MB/s read; written; sent | Core-s each |
|---|---|---|---|---|---|---|---|---|
| Upload to a full trial | All | 72%: trial 40%, staging 18%, tokio-rt-worker 6%, command 6% | 11% | 1% | 9% | 8% | 2.5; 34.6; 2.5 | 117 |
| Upload to a full trial | node27 | 40%: trial 25%, command 7%, tokio-rt-worker 7%, idle 1% | 3% | 0% | 52% | 5% | 0.6; 3.7; 3.0 | 115 |
| Upload to H = 40 | All | 45%: trial 20%, staging 14%, command 5%, tokio-rt-worker 5% | 11% | 2% | 7% | 35% | 2.6; 19.5; 2.4 | 395 |
| H to F = 44 | All | 19%: command 7%, tokio-rt-worker 6%, staging 3%, api 1% | 10% | 14% | 7% | 51% | 34.6; 4.8; 1.8 | 46 |
| Return to level | All | 40%: command 17%, tokio-rt-worker 14%, staging 6%, idle 2% | 20% | 10% | 11% | 20% | 35.5; 8.2; 2.4 | 72 |
| Return to level | node27 | 39%: command 17%, tokio-rt-worker 14%, staging 6%, idle 2%, api 1% | 19% | 8% | 12% | 23% | 33.4; 8.4; 3.1 | 72 |

| Blocks, in ms | Count | Median | p99 | Worst | Calls | Signatures | Execution | Sweep | Commit | Discarded |
|---|---|---|---|---|---|---|---|---|---|---|
| Upload to H = 40 | 1494 | 684 | 1432 | 2031 | 20117 | 0 | 610 | 0 | 66 | 0 |
| H to F = 44 | 445 | 702 | 1787 | 3168 | 19923 | 0 | 588 | 16 | 87 | 0 |
| Return to level | 242 | 826 | 4076 | 6449 | 20017 | 0 | 626 | 0 | 82 | 0 |

The largest node held 3.3 GiB, and the smallest page cache 2.5 GiB.

The slow host's scan ended after about 100 s, so it had staged most of the ledger by H. That answers the first question. Replays still overran, while the returning machines read 35 MB/s.

### Two cores, the fold

**It had done 7% after 12 blocks, and I ended it after 16.** In this table "F" is the twelfth block.

| Phase | Machines | Half | 90% | Last | The last three |
|---|---|---|---|---|---|
| Upload to a full trial | 60 | 63.6 s | 100.6 s | Never | node50, node3, node39 |
| Upload to H = 91 | 45 | 198.7 s | 198.8 s | 199.0 s | node57, node15, node3 |
| H to F = 102 | 45 | 66.1 s | 66.2 s | Never | node32, node8, node50 |

| Up to the 90% | Whose | The node computes | Other work, such as sending | Waits for the disk | Stolen | Idle | MB/s read; written; sent | Core-s each |
|---|---|---|---|---|---|---|---|---|
| Upload to a full trial | All | 74%: trial 50%, staging 13%, command 5%, tokio-rt-worker 4% | 11% | 0% | 7% | 8% | 2.9; 18.3; 2.3 | 199 |
| Upload to a full trial | node50 | 41%: trial 26%, tokio-rt-worker 6%, command 6% | 11% | 0% | 7% | 41% | 0.0; 3.6; 2.3 | 200 |
| Upload to H = 91 | All | 64%: trial 34%, staging 19%, command 6%, tokio-rt-worker 4% | 11% | 10% | 8% | 7% | 12.2; 18.6; 2.4 | 397 |
| Upload to H = 91 | node50 | 42%: trial 25%, tokio-rt-worker 6%, command 6%, staging 2% | 11% | 0% | 7% | 40% | 0.1; 5.2; 2.4 | 398 |
| H to F = 102 | All | 38%: staging 19%, command 8%, tokio-rt-worker 6%, api 3% | 10% | 26% | 8% | 18% | 17.5; 9.8; 1.9 | 129 |
| H to F = 102 | node50 | 44%: staging 25%, command 8%, tokio-rt-worker 7%, api 3% | 11% | 0% | 2% | 42% | 1.5; 24.8; 1.7 | 130 |

| Blocks, in ms | Count | Median | p99 | Worst | Calls | Signatures | Execution | Sweep | Commit | Discarded |
|---|---|---|---|---|---|---|---|---|---|---|
| Upload to H = 91 | 1486 | 728 | 1477 | 1891 | 20243 | 0 | 652 | 0 | 71 | 0 |
| H to F = 102 | 632 | 978 | 1914 | 6435 | 18671 | 0 | 849 | 30 | 68 | 0 |

The largest node held 3.8 GiB, and the smallest page cache 3.0 GiB.

- The trial took 135 core-s of the median machine, and staging 75. The slow host's scan never ended, so it staged nothing until six blocks before H.
- At H every validator reported at most one step, and most reported all 1,650 only from H + 3 on. The largest account stands near the start, and held the cursor for eight blocks.
- The two validators that crashed at H spent 29 s of their restart reading 6 GB into a page cache of 4.8. From H + 10 they reported nothing, and held the pace at six steps a block.
- One node's heap was 2.9 GB, nearly all in huge pages.

### Eight cores, 15,000 transfers a second in envelopes

The capacity was 22,000. Seeding took 21 to 78 s, and node112, with 33 s, ran at half speed. **The traffic was carried, but the migration had done 48% after 22 blocks,** which is "F" here. In most of those blocks some validator overran.

| Phase | Machines | Half | 90% | Last | The last three |
|---|---|---|---|---|---|
| Upload to a full trial | 60 | 10.3 s | 40.5 s | Never | node91, node115, node73 |
| Upload to H = 26 | 43 | 101.5 s | 101.7 s | 101.8 s | node109, node66, node65 |
| H to F = 48 | 43 | 141.3 s | 141.7 s | 141.9 s | node95, node71, node96 |

| Up to the 90% | Whose | The node computes | Other work, such as sending | Waits for the disk | Stolen | Idle | MB/s read; written; sent | Core-s each |
|---|---|---|---|---|---|---|---|---|
| Upload to a full trial | All | 38%: trial 18%, staging 11%, command 5%, tokio-rt-worker 3% | 5% | 2% | 18% | 36% | 2.1; 79.4; 7.5 | 316 |
| Upload to a full trial | node91 | 22%: command 8%, trial 7%, tokio-rt-worker 5% | -0% | 1% | 60% | 17% | 2.3; 16.1; 7.0 | 314 |
| Upload to H = 26 | All | 30%: trial 12%, staging 8%, command 6%, tokio-rt-worker 3% | 6% | 2% | 17% | 45% | 3.7; 48.8; 8.2 | 806 |
| H to F = 48 | All | 14%: command 7%, staging 4%, tokio-rt-worker 3% | 5% | 4% | 11% | 65% | 4.3; 23.5; 5.9 | 1121 |

| Blocks, in ms | Count | Median | p99 | Worst | Calls | Signatures | Execution | Sweep | Commit | Discarded |
|---|---|---|---|---|---|---|---|---|---|---|
| Upload to H = 26 | 699 | 976 | 3138 | 4424 | 101766 | 0 | 738 | 0 | 214 | 0 |
| H to F = 48 | 989 | 1207 | 2965 | 3447 | 98578 | 0 | 825 | 139 | 190 | 0 |

The largest node held 7.5 GiB, and the smallest page cache 2.8 GiB.

- Three hosts lost 60% of their time to others, and took 3 to 5 s for a block. One of them fell 22 blocks behind, reported no steps, and held the pace at one step a block.
- The median trial took 10 s, but the half-speed host's took 94, although its cores were mostly idle.
- The client's machine lost half of its time too.

## After the fixes of speed: 91ea4179

That is the release's code, but for its version and three fixes for damaged or failing disks. [The performance page](../../docs/reference/performance.md) has the clients' figures, and these tables say where the time went. They count H to F between the two commits, which is one slot less.
Four networks ran at once, and the third run to v2 and the peak on two cores then used two of them again, with new chains. So no change's own gain can be read from these runs. All answers of all six were checked and right.

| Network | Seeding, s | The slow host's | Ran |
|---|---|---|---|
| 1 | 56 to 116 | 76 (node58) | v2, the fold and v4 |
| 2 | 51 to 107 | 76 (node111) | v2 and the payday |
| 2, again | 50 to 97 | 72 (node119) | v2 |
| 3 | 48 to 129 | 73 (node178) | v2 with nothing converted before H |
| 3, again | 47 to 144 | 70 (node175) | 6,000 transfers a second |
| 4, with eight cores | 22 to 140 | 32 (node231) | 15,000 a second. I ended its traffic three minutes after F, while two validators were still behind |

### To `marrow-v2`, with the payday

24 s is four times the limit, and 257 s is eight times.

| Phase | Machines | Half | 90% | Last | The last three |
|---|---|---|---|---|---|
| Upload to a full trial | 60 | 27.8 s | 39.9 s | 65.9 s | node69, node111, node73 |
| Upload to H = 47 | 45 | 227.6 s | 227.6 s | 228.2 s | node69, node111, node107 |
| H to F = 50 | 45 | 18.2 s | 18.3 s | 54.4 s | node93, node92, node111 |
| Return to level | 15 | 23.1 s | 36.5 s | 38.0 s | node80, node81, node79 |

| Up to the 90% | Whose | The node computes | Other work, such as sending | Waits for the disk | Stolen | Idle | MB/s read; written; sent | Core-s each |
|---|---|---|---|---|---|---|---|---|
| Upload to a full trial | All | 73%: trial 51%, staging 11%, tokio-rt-worker 5%, command 5% | 11% | 1% | 6% | 9% | 5.5; 24.3; 2.3 | 78 |
| Upload to a full trial | node69 | 49%: trial 36%, command 6%, tokio-rt-worker 5% | 7% | 0% | 40% | 4% | 2.1; 3.5; 2.4 | 76 |
| Upload to H = 47 | All | 40%: trial 17%, staging 12%, command 5%, tokio-rt-worker 4% | 12% | 1% | 8% | 40% | 3.6; 17.6; 2.5 | 457 |
| Upload to H = 47 | node69 | 44%: trial 18%, staging 14%, command 6%, tokio-rt-worker 5%, idle 1% | 8% | 0% | 39% | 9% | 2.9; 17.7; 2.4 | 453 |
| H to F = 50 | All | 17%: command 7%, tokio-rt-worker 5%, staging 2% | 12% | 17% | 11% | 43% | 47.7; 3.9; 1.9 | 34 |
| H to F = 50 | node69 | 18%: command 7%, tokio-rt-worker 6%, staging 2%, api 1% | 12% | 12% | 22% | 37% | 48.5; 4.6; 1.8 | 35 |
| Return to level | All | 39%: command 17%, tokio-rt-worker 13%, staging 6%, idle 2%, api 1% | 24% | 9% | 13% | 15% | 31.9; 9.2; 4.6 | 71 |

| Blocks, in ms | Count | Median | p99 | Worst | Calls | Signatures | Execution | Sweep | Commit | Discarded |
|---|---|---|---|---|---|---|---|---|---|---|
| Upload to H = 47 | 1713 | 616 | 1439 | 2268 | 20032 | 0 | 549 | 0 | 62 | 0 |
| H to F = 50 | 396 | 824 | 2118 | 3068 | 22282 | 0 | 693 | 0 | 108 | 0 |
| Return to level | 180 | 1381 | 3814 | 7772 | 21070 | 0 | 899 | 0 | 106 | 0 |

The largest node held 3.1 GiB, and the smallest page cache 2.4 GiB.

### With nothing converted before H

84 s is 2.5 times the limit. The pace was about 20 steps a block until the two that had crashed were back. One block took 13.9 s on one machine, five blocks after F, and I did not trace it.

| Phase | Machines | Half | 90% | Last | The last three |
|---|---|---|---|---|---|
| Upload to a full trial | 60 | 30.2 s | 48.1 s | 69.7 s | node158, node176, node149 |
| Upload to H = 47 | 45 | 221.5 s | 221.5 s | 221.9 s | node178, node172, node164 |
| H to F = 60 | 45 | 78.4 s | 78.5 s | 79.4 s | node177, node131, node178 |
| Return to level | 15 | 47.5 s | 80.2 s | 121.0 s | node141, node150, node142 |

| Up to the 90% | Whose | The node computes | Other work, such as sending | Waits for the disk | Stolen | Idle | MB/s read; written; sent | Core-s each |
|---|---|---|---|---|---|---|---|---|
| Upload to a full trial | All | 56%: trial 44%, command 5%, tokio-rt-worker 5% | 12% | 0% | 8% | 24% | 5.1; 3.5; 2.5 | 94 |
| Upload to a full trial | node158 | 57%: trial 41%, command 8%, tokio-rt-worker 6%, idle 1% | 12% | 0% | 26% | 5% | 6.4; 3.6; 2.4 | 96 |
| Upload to H = 47 | All | 28%: trial 17%, command 5%, tokio-rt-worker 4% | 12% | 0% | 9% | 51% | 1.5; 3.6; 2.5 | 446 |
| Upload to H = 47 | node158 | 37%: trial 23%, command 7%, tokio-rt-worker 5% | 11% | 0% | 27% | 24% | 2.3; 3.7; 2.4 | 444 |
| H to F = 60 | All | 34%: staging 22%, command 6%, tokio-rt-worker 4% | 11% | 4% | 7% | 45% | 6.6; 37.1; 1.9 | 154 |
| H to F = 60 | node158 | 37%: staging 23%, command 7%, tokio-rt-worker 5%, api 1% | 13% | 2% | 11% | 38% | 6.1; 35.5; 1.9 | 155 |
| Return to level | All | 44%: staging 22%, command 12%, tokio-rt-worker 8%, idle 2% | 16% | 2% | 9% | 29% | 1.3; 43.3; 1.1 | 159 |

| Blocks, in ms | Count | Median | p99 | Worst | Calls | Signatures | Execution | Sweep | Commit | Discarded |
|---|---|---|---|---|---|---|---|---|---|---|
| Upload to H = 47 | 1668 | 658 | 1256 | 1761 | 19969 | 0 | 588 | 0 | 64 | 0 |
| H to F = 60 | 630 | 678 | 1769 | 1961 | 20000 | 0 | 566 | 28 | 69 | 0 |
| Return to level | 541 | 775 | 7681 | 12147 | 19991 | 0 | 495 | 0 | 57 | 0 |

The largest node held 3.7 GiB, and the smallest page cache 2.4 GiB.

### The fold

| Phase | Machines | Half | 90% | Last | The last three |
|---|---|---|---|---|---|
| Upload to a full trial | 60 | 61.9 s | 79.5 s | 110.4 s | node58, node1, node23 |
| Upload to H = 115 | 45 | 330.0 s | 330.1 s | 330.4 s | node39, node12, node45 |
| H to F = 141 | 45 | 155.9 s | 155.9 s | 156.0 s | node31, node45, node58 |
| Return to level | 15 | 82.6 s | 136.6 s | 170.5 s | node23, node19, node20 |

| Up to the 90% | Whose | The node computes | Other work, such as sending | Waits for the disk | Stolen | Idle | MB/s read; written; sent | Core-s each |
|---|---|---|---|---|---|---|---|---|
| Upload to a full trial | All | 74%: trial 55%, staging 9%, command 5%, tokio-rt-worker 4% | 11% | 0% | 7% | 8% | 2.7; 14.1; 2.4 | 157 |
| Upload to a full trial | node58 | 43%: trial 31%, command 5%, tokio-rt-worker 5% | 10% | 0% | 3% | 44% | 2.5; 3.7; 2.4 | 158 |
| Upload to H = 115 | All | 57%: trial 34%, staging 13%, command 5%, tokio-rt-worker 4% | 11% | 1% | 7% | 24% | 6.4; 13.9; 2.5 | 660 |
| Upload to H = 115 | node58 | 39%: trial 16%, staging 11%, command 5%, tokio-rt-worker 5% | 11% | 0% | 6% | 44% | 2.8; 13.8; 2.4 | 660 |
| H to F = 141 | All | 20%: command 7%, staging 6%, tokio-rt-worker 5%, api 1% | 11% | 5% | 9% | 54% | 16.5; 5.4; 2.0 | 312 |
| H to F = 141 | node58 | 24%: staging 8%, command 7%, tokio-rt-worker 6%, api 1% | 12% | 4% | 11% | 49% | 23.7; 5.5; 2.0 | 313 |
| Return to level | All | 36%: command 15%, tokio-rt-worker 13%, staging 6%, idle 1% | 20% | 9% | 10% | 25% | 29.2; 13.0; 1.1 | 273 |

| Blocks, in ms | Count | Median | p99 | Worst | Calls | Signatures | Execution | Sweep | Commit | Discarded |
|---|---|---|---|---|---|---|---|---|---|---|
| Upload to H = 115 | 2477 | 637 | 1240 | 1566 | 20063 | 0 | 569 | 0 | 61 | 0 |
| H to F = 141 | 1215 | 733 | 1967 | 6464 | 20068 | 0 | 599 | 43 | 75 | 0 |
| Return to level | 730 | 736 | 7633 | 11457 | 20012 | 0 | 527 | 0 | 70 | 0 |

The largest node held 4.4 GiB, and the smallest page cache 2.2 GiB.

### To `marrow-v4`

| Phase | Machines | Half | 90% | Last | The last three |
|---|---|---|---|---|---|
| Upload to a full trial | 60 | 44.8 s | 62.2 s | 163.3 s | node58, node31, node38 |
| Upload to H = 240 | 45 | 399.8 s | 400.0 s | 400.4 s | node35, node10, node47 |
| H to F = 264 | 45 | 144.5 s | 144.7 s | 155.2 s | node58, node35, node50 |
| Return to level | 15 | 111.1 s | 128.0 s | 159.2 s | node19, node28, node22 |

| Up to the 90% | Whose | The node computes | Other work, such as sending | Waits for the disk | Stolen | Idle | MB/s read; written; sent | Core-s each |
|---|---|---|---|---|---|---|---|---|
| Upload to a full trial | All | 73%: trial 52%, staging 10%, command 5%, tokio-rt-worker 4% | 11% | 1% | 9% | 7% | 9.1; 19.5; 2.4 | 122 |
| Upload to a full trial | node58 | 36%: trial 21%, command 7%, tokio-rt-worker 5% | 9% | 0% | 24% | 31% | 4.3; 3.7; 2.4 | 121 |
| Upload to H = 240 | All | 46%: trial 18%, staging 17%, command 6%, tokio-rt-worker 4% | 12% | 11% | 9% | 22% | 25.5; 15.8; 2.5 | 802 |
| Upload to H = 240 | node58 | 34%: staging 11%, trial 9%, command 6%, tokio-rt-worker 5% | 11% | 6% | 19% | 31% | 14.0; 13.9; 2.5 | 801 |
| H to F = 264 | All | 19%: command 7%, staging 5%, tokio-rt-worker 4%, api 1% | 11% | 11% | 8% | 51% | 26.7; 5.0; 1.9 | 289 |
| H to F = 264 | node58 | 30%: staging 15%, command 7%, tokio-rt-worker 5%, api 1% | 12% | 20% | 6% | 34% | 53.9; 10.9; 1.8 | 290 |
| Return to level | All | 37%: command 17%, tokio-rt-worker 11%, staging 7%, idle 1% | 17% | 22% | 9% | 15% | 43.1; 8.3; 0.8 | 255 |

| Blocks, in ms | Count | Median | p99 | Worst | Calls | Signatures | Execution | Sweep | Commit | Discarded |
|---|---|---|---|---|---|---|---|---|---|---|
| Upload to H = 240 | 2970 | 903 | 3346 | 5569 | 19620 | 0 | 826 | 0 | 68 | 0 |
| H to F = 264 | 1169 | 751 | 2628 | 18351 | 20208 | 0 | 621 | 29 | 79 | 0 |
| Return to level | 767 | 800 | 15625 | 18345 | 19727 | 0 | 578 | 0 | 74 | 0 |

The largest node held 5.1 GiB, and the smallest page cache 1.8 GiB.

### 15,000 a second on eight cores

`load` had searched all its open payments 85 times a second while a region was away, which ebb5e5e7 ended. The client's load average in the migration fell from 24 to 3, on another host.

| Phase | Machines | Half | 90% | Last | The last three |
|---|---|---|---|---|---|
| Upload to a full trial | 60 | 10.6 s | 20.6 s | Never | node205, node195, node227 |
| Upload to H = 37 | 45 | 173.6 s | 173.7 s | 174.9 s | node195, node233, node226 |
| H to F = 53 | 45 | 98.0 s | 98.2 s | 104.2 s | node231, node227, node191 |
| Return to level | 15 | 75.2 s | 201.1 s | Never | node205, node202, node203 |

| Up to the 90% | Whose | The node computes | Other work, such as sending | Waits for the disk | Stolen | Idle | MB/s read; written; sent | Core-s each |
|---|---|---|---|---|---|---|---|---|
| Upload to a full trial | All | 43%: trial 28%, staging 6%, command 5%, tokio-rt-worker 4% | 7% | 2% | 13% | 35% | 3.1; 53.4; 8.0 | 156 |
| Upload to a full trial | node205 | 28%: tokio-rt-worker 13%, command 13% | 18% | 0% | 33% | 20% | 0.4; 12.0; 6.7 | 159 |
| Upload to H = 37 | All | 26%: trial 10%, staging 6%, command 5%, tokio-rt-worker 3% | 7% | 2% | 14% | 52% | 2.2; 37.3; 8.1 | 1389 |
| H to F = 53 | All | 14%: command 7%, staging 3%, tokio-rt-worker 2% | 6% | 4% | 14% | 62% | 0.5; 23.4; 5.9 | 776 |
| Return to level | All | 17%: command 9%, tokio-rt-worker 5%, staging 2% | 10% | 4% | 18% | 51% | 6.3; 28.4; 6.1 | 1603 |
| Return to level | node205 | 20%: command 9%, tokio-rt-worker 6%, staging 4% | 8% | 1% | 49% | 22% | 22.7; 5.6; 0.3 | 1585 |

| Blocks, in ms | Count | Median | p99 | Worst | Calls | Signatures | Execution | Sweep | Commit | Discarded |
|---|---|---|---|---|---|---|---|---|---|---|
| Upload to H = 37 | 1317 | 757 | 2286 | 3002 | 100037 | 0 | 567 | 0 | 189 | 0 |
| H to F = 53 | 765 | 883 | 3566 | 8433 | 99499 | 0 | 601 | 118 | 161 | 0 |
| Return to level | 665 | 961 | 6408 | 10265 | 125579 | 0 | 735 | 0 | 174 | 0 |

The largest node held 8.2 GiB, and the smallest page cache 2.4 GiB.

### 6,000 a second on two cores

| Phase | Machines | Half | 90% | Last | The last three |
|---|---|---|---|---|---|
| Upload to a full trial | 60 | 31.7 s | 49.6 s | 92.1 s | node165, node175, node149 |
| Upload to H = 39 | 45 | 186.7 s | 186.9 s | 187.7 s | node131, node175, node165 |
| H to F = 57 | 45 | 118.8 s | 118.9 s | 119.0 s | node128, node136, node125 |
| Return to level | 15 | 93.1 s | 144.8 s | 231.2 s | node141, node144, node149 |

| Up to the 90% | Whose | The node computes | Other work, such as sending | Waits for the disk | Stolen | Idle | MB/s read; written; sent | Core-s each |
|---|---|---|---|---|---|---|---|---|
| Upload to a full trial | All | 71%: trial 43%, staging 11%, command 10%, tokio-rt-worker 6%, api 1% | 14% | 0% | 7% | 7% | 0.3; 29.1; 3.7 | 97 |
| Upload to a full trial | node165 | 47%: trial 24%, command 12%, tokio-rt-worker 8%, api 1% | 7% | 0% | 43% | 3% | 0.0; 8.9; 3.6 | 97 |
| Upload to H = 39 | All | 56%: trial 24%, staging 15%, command 10%, tokio-rt-worker 6%, api 1% | 14% | 5% | 8% | 17% | 13.5; 25.7; 3.5 | 373 |
| Upload to H = 39 | node165 | 45%: trial 14%, command 12%, staging 11%, tokio-rt-worker 6%, api 1% | 6% | 1% | 45% | 4% | 4.0; 22.4; 3.4 | 370 |
| H to F = 57 | All | 24%: command 11%, tokio-rt-worker 6%, staging 5%, api 2% | 13% | 7% | 9% | 46% | 11.9; 11.3; 2.7 | 236 |
| H to F = 57 | node165 | 32%: command 12%, staging 11%, tokio-rt-worker 7%, api 2% | 9% | 4% | 42% | 13% | 12.5; 16.4; 2.5 | 236 |
| Return to level | All | 37%: command 19%, tokio-rt-worker 12%, staging 4%, api 1% | 20% | 9% | 10% | 24% | 24.1; 19.2; 1.4 | 290 |

| Blocks, in ms | Count | Median | p99 | Worst | Calls | Signatures | Execution | Sweep | Commit | Discarded |
|---|---|---|---|---|---|---|---|---|---|---|
| Upload to H = 39 | 1354 | 1150 | 2535 | 3683 | 40126 | 0 | 1016 | 0 | 122 | 0 |
| H to F = 57 | 855 | 1231 | 2742 | 3383 | 32769 | 0 | 1003 | 51 | 148 | 0 |
| Return to level | 719 | 1528 | 3749 | 5927 | 37394 | 0 | 1180 | 0 | 145 | 0 |

The largest node held 4.9 GiB, and the smallest page cache 2.5 GiB.

## What stands in the way

| Gap | Measurement | What would close it |
|---|---|---|
| **A replayed block also levels staged work,** on a cold process | Most overruns of the runs to v2, and up to 18 s after v4 | Level once for the whole replay, beside it |
| **A call costs 30 µs of a block on two cores,** where the half-speed host needs 12.5 | The payday's overruns, and the peak on two cores. [Both cores are busy](../decisions/calls-on-real-machines.md) | A smaller unit than the tile for a miss, or memory for all tiles |
| **The slowest report sets the pace,** and a validator that is catching up reports little | In the fold, blocks took about 10 steps until H + 10, and the machines were 54% idle. On eight cores they were 62% idle. I read that from the steps, and did not trace it in these runs | Let a restarted validator's saved work count before it is level |
| **An index beside both ledgers does not fit the page cache** | 309 overruns of validators that were not replaying, in v4's notice, with 25 MB/s read | Count the index outside the cache, as a fold's cold stretches are |
| **The notice is 90% of the time from the upload** | All had tried v2 after 66 s, and H came after 228 | Enact when all are ready, and not at a height that is fixed beforehand |

The run with 1,000 validators was to follow only if these held, so it was not made.
