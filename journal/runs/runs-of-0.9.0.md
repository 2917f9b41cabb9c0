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
