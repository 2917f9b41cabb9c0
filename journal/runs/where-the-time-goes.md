# Where the time goes

**The questions,** written before the runs. All need the main job at full size: 60 two-core validators with 20 million accounts, on [the bad day](bad-day.md).

- The last run's cause was only inferred. Which threads read the disk, from when on, and what holds the memory?
- After each large change: how far are H to F and the time from the upload from their limits, who is last, and why?
- At which rate, and in which change of layout, do the promises first break?

**Method.** `bad_day.py` notes each second what the kernel counts for each machine and thread, and `time_table.py` sums that and the nodes' logs. Shares are of a machine's two cores.
"Other work" is everything outside the node: the kernel's sending, and the tunnel that carries these machines' packets. `command` threads run blocks, and `tokio-rt-worker` threads run consensus, forwarding and the pool.

**The limits** are arithmetic on measured costs.

| Time | Limit | How it is counted |
|---|---|---|
| Upload to F | 33 s | Reading, checking, converting and hashing 20 million accounts once took 29 core-s in a spike. The slow host has one core's worth, of which payments at their floor of 9 µs take 3%. That is 30 s, and half a slot to the next block. The disk needs 24 s to write 3 GB, beside that |
| The same with the notice | 90 s | These chains give operators 14 blocks to cancel, and the conversion fits inside them |
| H to F | 6 s | One slot, if all is converted before H. Otherwise 33 s, as above |
| A payment, typical; the slowest 1% | 3.6 s; 6.5 s | Half a slot or a whole one, and three trips of up to 210 ms |

## Before the work: 42c22093

To `marrow-v2` at 3,000 transfers a second. Seeding took the hosts 51 to 82 s, and node60, with 63 s, ran at half speed. Homes were on a loop device.

**H to F took 104 s, or 17 times its limit, and from the upload it was 307 s, or 9 times.** The same code had not finished after 530 s on other machines, so the run is at the edge of the page cache.

| Phase | Machines | Half | 90% | Last | The last three |
|---|---|---|---|---|---|
| Upload to a full trial | 60 | 20.2 s | 28.1 s | 87.2 s | node23, node60, node54 |
| Upload to H = 41 | 45 | 197.6 s | 197.6 s | 197.7 s | node60, node54, node7 |
| H to F = 58 | 45 | 104.1 s | 104.2 s | 104.3 s | node7, node42, node40 |
| Return to level | 15 | 65.2 s | 77.4 s | 103.5 s | node18, node26, node19 |

| Up to the 90% | Whose | The node computes | Other work, such as sending | Waits for the disk | Stolen | Idle | MB/s read; written; sent | Core-s each |
|---|---|---|---|---|---|---|---|---|
| Upload to a full trial | All | 64%: trial 54%, tokio-rt-worker 5%, command 3% | 9% | 0% | 4% | 23% | 0.2; 2.9; 2.2 | 54 |
| Upload to a full trial | node23 | 40%: trial 26%, tokio-rt-worker 8%, command 4% | 3% | 0% | 51% | 6% | 0.3; 3.6; 2.1 | 55 |
| Upload to H = 41 | All | 22%: trial 12%, tokio-rt-worker 4%, command 4% | 10% | 0% | 3% | 65% | 2.1; 3.5; 2.4 | 401 |
| H to F = 58 | All | 25%: staging 13%, tokio-rt-worker 6%, command 4% | 9% | 26% | 3% | 37% | 37.1; 25.5; 1.5 | 207 |
| Return to level | All | 47%: staging 21%, tokio-rt-worker 15%, command 9%, idle 1% | 17% | 5% | 8% | 23% | 19.9; 43.7; 1.0 | 154 |
| Return to level | node23 | 48%: staging 22%, tokio-rt-worker 15%, command 10%, idle 1% | 17% | 4% | 9% | 21% | 20.4; 44.3; 1.0 | 154 |

| Blocks, in ms | Count | Median | p99 | Worst | Calls | Signatures | Execution | Sweep | Commit | Discarded |
|---|---|---|---|---|---|---|---|---|---|---|
| Upload to H = 41 | 1486 | 534 | 857 | 1166 | 19914 | 0 | 466 | 0 | 62 | 0 |
| H to F = 58 | 810 | 987 | 2069 | 2400 | 16288 | 0 | 767 | 79 | 70 | 232 |
| Return to level | 555 | 499 | 7578 | 11082 | 12289 | 0 | 301 | 0 | 54 | 0 |

The largest node held 6.0 GiB, and the smallest page cache 1.1 GiB.

The slowest 1% of payments took 7.4 s before H, 37.5 s in the migration and 88 s after it. I lost the client's report, and with it the typical payment's time.
`load` counted 14 blocks over the budget, waits included. None of 1,474,371 calls and 442,356 reads was wrong, and `verify` passed.

**Why the last were last.** In the trial, node23's host gave half of its time to others, and node60 is the slow one. From H to F there is no tail, since all follow one chain. The returning region had everything to convert, and a cold cache: single blocks waited up to 11 s.

**What this says.**

- **Two thirds of the time from the upload is the notice, and the machines idle through it.** Nine in ten had tried every item after 28 s, and then threw that work away. So convert in the notice, and keep it.
- **From H to F they wait:** 26% for the disk and 37% for the next slot, and they stage for 13%. Blocks adopted 4 to 8 steps while hundreds were staged. That is coordination, which one splice replaces.
- **The disk is read because the node is too large.** It held 3.4 GiB at its start and 4.6 in the notice, where block threads began to read. On one node 2.4 of the state's 3.6 GB were cached. After F a call still took 85 µs, with the cores idle.
- **A block runs on one core's worth.** It takes 534 ms, and its threads 0.5 core-s.

## With a saved second tree and one splice

The build was 7080abed with the first form of the splice, and without the new weights. Seeding took 51 to 127 s, with a median of 73, and node12, with 71 s, ran at half speed. Homes were on the machines' own disks.
These hosts lost 8 to 10% of their time to others, and some lost half of it for minutes.

**H to F took 72 s by `load`, which counts H's own slot, and 66 s between the two commits. From the upload it was 276 s.** That is 11 and 8 times the limits.

| Phase | Machines | Half | 90% | Last | The last three |
|---|---|---|---|---|---|
| Upload to a full trial | 60 | 56.9 s | 103.2 s | Never | node12, node35, node30 |
| Upload to H = 42 | 45 | 198.2 s | 198.3 s | 198.7 s | node47, node12, node35 |
| H to F = 53 | 45 | 66.2 s | 66.3 s | 66.7 s | node47, node32, node12 |
| Return to level | 15 | 48.4 s | 69.1 s | 141.5 s | node26, node30, node29 |

| Up to the 90% | Whose | The node computes | Other work, such as sending | Waits for the disk | Stolen | Idle | MB/s read; written; sent | Core-s each |
|---|---|---|---|---|---|---|---|---|
| Upload to a full trial | All | 58%: trial 27%, staging 19%, tokio-rt-worker 5%, command 5% | 10% | 2% | 8% | 23% | 2.7; 33.4; 2.4 | 206 |
| Upload to a full trial | node12 | 46%: staging 20%, trial 12%, tokio-rt-worker 7%, command 5% | 11% | 0% | 7% | 36% | 1.0; 33.4; 2.5 | 204 |
| Upload to H = 42 | All | 44%: trial 19%, staging 13%, command 5%, tokio-rt-worker 5% | 9% | 2% | 9% | 36% | 3.1; 19.6; 2.4 | 398 |
| Upload to H = 42 | node12 | 44%: trial 18%, staging 13%, tokio-rt-worker 6%, command 5% | 10% | 0% | 4% | 41% | 2.4; 19.8; 2.4 | 393 |
| H to F = 53 | All | 15%: command 6%, tokio-rt-worker 5%, staging 2%, api 1% | 9% | 4% | 10% | 62% | 9.1; 4.4; 1.9 | 130 |
| H to F = 53 | node12 | 14%: tokio-rt-worker 5%, command 5%, staging 2% | 8% | 4% | 0% | 73% | 10.1; 4.2; 1.8 | 132 |
| Return to level | All | 35%: command 15%, tokio-rt-worker 13%, staging 3%, idle 2%, api 1% | 21% | 8% | 9% | 27% | 21.7; 9.4; 2.0 | 137 |

| Blocks, in ms | Count | Median | p99 | Worst | Calls | Signatures | Execution | Sweep | Commit | Discarded |
|---|---|---|---|---|---|---|---|---|---|---|
| Upload to H = 42 | 1488 | 679 | 1398 | 1621 | 20099 | 0 | 612 | 0 | 64 | 0 |
| H to F = 53 | 540 | 700 | 1357 | 1691 | 19961 | 0 | 562 | 32 | 92 | 0 |
| Return to level | 541 | 997 | 2383 | 4291 | 25578 | 0 | 734 | 0 | 102 | 0 |

The largest node held 4.3 GiB, and the smallest page cache 2.6 GiB.

The typical payment took 4.8 s. The slowest 1% took 7.8 s before H and 8.1 s in the migration, and no block up to F passed the budget.
In the payday no payment expired, and the slowest took 12.9 s, but **the run had 22 block times over the budget,** nearly all in the payday. None of 2,505,740 calls and 751,797 reads was wrong. `verify` was not reached.

**Why the last were last.** The trial shared the cores with the stager, so it took three times as long, and the slow host's never ended. One machine of the region took 142 s to return.

**What this says.**

- **From H to F the machines are idle.** Every validator had all 1,150 steps staged at H. A cap of 135 steps, which cost 31 to 67 ms, spread them over nine blocks. A validator that restarted with its tree then reported none, which held the sweep for three more.
- **Blocks became dearer,** from 534 to 679 ms. Tiles give way to the second tree, and the heap no longer has huge pages. In a payday's profile the kernel was 31% of the block threads and 59% of the network's, most often for new pages.
- **The fold that followed lapsed.** Five of 60 trials were complete after 180 s. On three nodes, the trial had 43 to 103 core-s and the stager 67 to 87. From 60 s on, two of them waited for the disk for up to 45% of the time. So `marrow-v4` was not reached.

## With the trial first, no cap and whole registers

**The questions,** written before the runs, for two networks of 60. Does v2 end within 45 s, and do the fold and `marrow-v4` get through their notice? Do blocks still take new pages? And do two cores carry 6,000 transfers a second, in envelopes, through the bad day?

The build was 4d034bd4. Seeding took the first network 46 to 123 s, with a median of 71, and node46, with 71 s, ran at half speed. The second took 49 to 156 s, and node110, with the median of 70 s, ran at half speed.

### To `marrow-v2`

**H to F took 54 s, or 9 times its limit, and from the upload it was 259 s, or 8 times.**

| Phase | Machines | Half | 90% | Last | The last three |
|---|---|---|---|---|---|
| Upload to a full trial | 60 | 30.8 s | 59.3 s | Never | node46, node25, node6 |
| Upload to H = 42 | 45 | 198.7 s | 198.8 s | 199.0 s | node59, node37, node5 |
| H to F = 50 | 45 | 48.3 s | 48.5 s | 54.0 s | node31, node37, node32 |
| Return to level | 15 | 34.8 s | 53.2 s | 78.2 s | node25, node28, node26 |

| Up to the 90% | Whose | The node computes | Other work, such as sending | Waits for the disk | Stolen | Idle | MB/s read; written; sent | Core-s each |
|---|---|---|---|---|---|---|---|---|
| Upload to a full trial | All | 70%: trial 39%, staging 19%, tokio-rt-worker 5%, command 5% | 11% | 1% | 7% | 11% | 3.9; 37.8; 2.5 | 116 |
| Upload to a full trial | node46 | 40%: trial 22%, tokio-rt-worker 7%, command 7%, idle 1% | 11% | 0% | 9% | 40% | 2.8; 3.4; 2.4 | 118 |
| Upload to H = 42 | All | 43%: trial 19%, staging 13%, command 5%, tokio-rt-worker 5% | 11% | 2% | 7% | 38% | 3.1; 19.3; 2.5 | 399 |
| Upload to H = 42 | node46 | 41%: trial 22%, command 7%, tokio-rt-worker 7%, staging 2% | 12% | 0% | 6% | 41% | 2.1; 7.4; 2.4 | 396 |
| H to F = 50 | All | 17%: command 6%, tokio-rt-worker 5%, staging 3%, api 1% | 10% | 7% | 8% | 59% | 16.6; 5.6; 1.9 | 94 |
| H to F = 50 | node46 | 45%: staging 31%, tokio-rt-worker 6%, command 6%, api 1% | 10% | 0% | 2% | 43% | 0.0; 49.6; 1.8 | 94 |
| Return to level | All | 36%: command 16%, tokio-rt-worker 10%, staging 6%, idle 2%, api 1% | 17% | 10% | 7% | 30% | 27.7; 11.2; 2.2 | 105 |

| Blocks, in ms | Count | Median | p99 | Worst | Calls | Signatures | Execution | Sweep | Commit | Discarded |
|---|---|---|---|---|---|---|---|---|---|---|
| Upload to H = 42 | 1492 | 656 | 1431 | 1941 | 19911 | 0 | 586 | 0 | 60 | 0 |
| H to F = 50 | 405 | 677 | 1570 | 3755 | 19940 | 0 | 519 | 35 | 101 | 0 |
| Return to level | 346 | 977 | 4480 | 10733 | 32413 | 0 | 726 | 0 | 108 | 0 |

The largest node held 3.4 GiB, and the smallest page cache 2.3 GiB.

The slowest 1% of payments took 8.7 s before H and **12.2 s** in the migration. In the payday the slowest took 13.9 s, and none expired.
The nodes' logs have 12 block times over the budget up to F, of which 11 are replays by the returning region, and 71 in the payday.

**Why the last was last: it was the slow machine, with more work than it needed.** At H all but node46 had staged everything. Its trial threads took 88 core-s without finishing, so it began to stage three blocks before H, and the others waited for it, 59% idle.
I suspect the shadow run, whose calls are dearer without tiles. Since cf0cc2ca the scan goes before it. That is not timed.

### The fold

**It did not finish: 43% after 278 s, when the traffic ended, and 65% after 62 blocks.** The slowest 1% took 151 s. So `marrow-v4` and `verify` were not reached. In this table "F" is where the traffic ended.

| Phase | Machines | Half | 90% | Last | The last three |
|---|---|---|---|---|---|
| Upload to a full trial | 60 | 80.5 s | Never | Never | node6, node10, node20 |
| Upload to H = 108 | 45 | 198.4 s | 198.6 s | 200.1 s | node46, node10, node37 |
| H to F = 154 | 45 | 278.1 s | 278.2 s | 279.6 s | node10, node14, node56 |

| Up to the 90% | Whose | The node computes | Other work, such as sending | Waits for the disk | Stolen | Idle | MB/s read; written; sent | Core-s each |
|---|---|---|---|---|---|---|---|---|
| Upload to H = 108 | All | 63%: trial 36%, staging 15%, command 5%, tokio-rt-worker 4% | 11% | 11% | 10% | 6% | 12.6; 16.7; 2.4 | 396 |
| Upload to H = 108 | node6 | 61%: trial 44%, command 6%, tokio-rt-worker 5%, staging 4%, idle 1% | 10% | 0% | 21% | 7% | 2.7; 6.8; 2.4 | 394 |
| H to F = 154 | All | 28%: staging 13%, command 6%, tokio-rt-worker 6%, api 2% | 9% | 23% | 11% | 29% | 14.8; 7.8; 1.5 | 558 |
| H to F = 154 | node6 | 42%: staging 23%, command 8%, tokio-rt-worker 7%, api 2% | 9% | 7% | 25% | 17% | 15.5; 14.6; 1.5 | 558 |

| Blocks, in ms | Count | Median | p99 | Worst | Calls | Signatures | Execution | Sweep | Commit | Discarded |
|---|---|---|---|---|---|---|---|---|---|---|
| Upload to H = 108 | 1489 | 745 | 2600 | 4113 | 20032 | 0 | 669 | 0 | 67 | 0 |
| H to F = 154 | 2115 | 879 | 3933 | 8875 | 16128 | 0 | 730 | 37 | 71 | 0 |

The largest node held 4.4 GiB, and the smallest page cache 0.3 GiB.

The trials now got through, and 47 validators were ready after 24 blocks. Then two things held the fold back.

- **The slow host lost half of its time to others as well,** so it ran at a quarter. It had staged almost nothing by H, its blocks took up to 4 s, and it staged for 4 core-s in 30 s. The cursor went at its pace.
- **The others waited for the disk,** for 23% of their time. A fold rewrites every byte, so both trees are whole, and they do not fit the page cache. At H the median validator reported nothing, since it was not level.

Over the whole run, none of 3,391,097 calls and 1,015,862 reads was wrong, lost or unchecked. The typical payment took 5.8 s.

### The peak: 6,000 transfers a second in envelopes

**Two cores do not carry it.** The capacity was 9,000, for which the product asks for three cores. The migration was at 23% after 192 s, when I ended it. I did not wait for the backlog, so **its answers are unchecked.** "F" is again where the traffic ended.

| Phase | Machines | Half | 90% | Last | The last three |
|---|---|---|---|---|---|
| Upload to a full trial | 60 | 47.8 s | 129.0 s | Never | node101, node105, node107 |
| Upload to H = 36 | 45 | 221.4 s | 221.5 s | 223.5 s | node101, node121, node107 |
| H to F = 56 | 45 | 192.3 s | 192.6 s | 198.5 s | node112, node101, node110 |

| Up to the 90% | Whose | The node computes | Other work, such as sending | Waits for the disk | Stolen | Idle | MB/s read; written; sent | Core-s each |
|---|---|---|---|---|---|---|---|---|
| Upload to a full trial | All | 60%: trial 28%, staging 13%, command 11%, tokio-rt-worker 7%, api 1% | 14% | 5% | 7% | 15% | 6.5; 26.8; 3.1 | 256 |
| Upload to a full trial | node101 | 41%: command 24%, tokio-rt-worker 12%, trial 2%, api 1%, idle 1% | 27% | 0% | 29% | 3% | 2.4; 7.9; 2.8 | 252 |
| Upload to H = 36 | All | 48%: trial 20%, staging 10%, command 10%, tokio-rt-worker 6%, api 1% | 13% | 5% | 7% | 28% | 5.9; 19.3; 2.8 | 443 |
| Upload to H = 36 | node101 | 41%: command 19%, tokio-rt-worker 12%, trial 6%, api 2% | 27% | 0% | 28% | 3% | 3.0; 7.4; 2.5 | 436 |
| H to F = 56 | All | 20%: command 6%, tokio-rt-worker 6%, staging 5%, api 1% | 10% | 6% | 9% | 55% | 6.1; 6.8; 1.4 | 386 |
| H to F = 56 | node101 | 47%: staging 17%, tokio-rt-worker 13%, command 12%, api 4% | 24% | 1% | 25% | 3% | 6.8; 18.1; 1.4 | 379 |

| Blocks, in ms | Count | Median | p99 | Worst | Calls | Signatures | Execution | Sweep | Commit | Discarded |
|---|---|---|---|---|---|---|---|---|---|---|
| Upload to H = 36 | 1181 | 1479 | 5986 | 10405 | 42506 | 0 | 1291 | 0 | 159 | 0 |
| H to F = 56 | 945 | 1471 | 4835 | 8573 | 17784 | 0 | 1300 | 49 | 102 | 0 |

The largest node held 3.9 GiB, and the smallest page cache 2.4 GiB.

Blocks overran from the first loaded one, at 35 µs a call in the median. Slots then stretched to 10 s, and a call took 80 µs in the backlog. node101, which took 156 s to seed, had 3% of its time idle, and could not stage.

## What stands in the way

| Gap | Measurement | What would close it |
|---|---|---|
| **A call costs 33 to 35 µs of a block on these machines,** where the default capacity needs 25, and 12.5 at half speed. It causes the payday's overruns and the peak's failure | The median blocks above. Their threads use about one core of two | On 8 GiB nearly all tiles are [evicted](../decisions/memory.md), and that path is no faster than 0.8.0's. Make it so. [The second core is not idle](../decisions/calls-on-real-machines.md) |
| **The slowest validator sets H to F,** unless it has finished in the notice | 9 blocks with one machine behind. The engine alone adopts all of v2 [in one block](../decisions/convert-once.md) | One conversion for the trial and the stager, and a notice that is sized for both |
| **Both trees of a fold do not fit the page cache** | 23% of the time waiting for the disk | Level from what blocks have in memory, and keep the second tree out of the cache |
| **The notice is 198 of the 259 s** | Half had tried everything after 31 s | It is sized for the slowest trial, so the second gap again |
