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
