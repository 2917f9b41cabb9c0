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
