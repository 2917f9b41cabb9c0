# Measurements of 0.5.0, and of the builds that led to 0.7.0

These are the full accounts of runs that the manual once held, with the comparisons between releases. [The manual](../../docs/reference/performance.md) keeps only the current figures, and [earlier-runs.md](earlier-runs.md) has older ones.

Every run has default settings, 6 s blocks with a budget of 2 s, and standard traffic at 3,000 signed transfers
a second unless it says otherwise. Commits are synced. The budget is counted as pace.md says, so staging is outside it.
Unless a row says otherwise, every answer was checked, none was wrong or lost, and no block passed the budget.

Unless a section names another, the build is 0.5.0, at commit `8b97e4d`. The machines are AMD EPYC virtual machines on shared hosts, taken as they came, and their speed changes from minute to minute.
Between separate ones, except on the bad day, packets were up to 60,000 bytes and an fsync took under a millisecond. Both flatter latency.

## The bad day

Sixty validators have a 2-core machine each, in four regions, with 20 million `standin` accounts. Packets are 1,500 bytes, links 750 Mbit/s, and disks 125 MiB/s and 3,000 operations a second.
One region of 15 is down from three blocks before H until F. Two more validators crash at H, and restart 30 s later. A host of median speed is stopped for half of the time.
`scripts/benchmarks/bad_day.py` causes those faults, and its `local` form runs on one machine.

| Upgrade and commit | H to F | Finality p99 | Slowest block | The region votes again after |
|---|---|---|---|---|
| To `marrow-v2`, `fb5e963` | **90 s** | 7.8 s | 1,399 ms | 48 to 70 s |
| The fold to `marrow-v3`, `3412cdb` | 192 s | 14.9 s | 1,866 ms | 70 to 113 s |

Each row is one run, and `verify` passed for both. The half-speed host sets the pace. The fold's run ended with a payday of doubled traffic, whose backlog did not drain.
That run was cut short, so 14% of its writes and 23% of its reads were not checked.

## While validators are away

Seven validators had two cores each, with 10 million accounts, at commit `fb5e963`. Two such networks ran side by side on one 32-core machine, and shared its disk.
Release 0.6.0 ran once for each case, beside the first of the three runs. The command is `scripts/benchmarks/migration.py CASE`, and `--binary` takes another program.

| Case | Upgrade | H to F | Finality p99 | Slowest payment | The same three with 0.6.0 |
|---|---|---|---|---|---|
| `none`: no fault | To v2 | 18, 30, 18 s | 7.1 to 8.1 s | 8.4 s | 30; 7.2; 7.5 s |
| | The fold | 24, 36, 24 s | 7.6 to 8.6 s | 9.5 s | 60; 11.3; 19.1 s |
| `down`: two are down throughout | To v2 | 18, 18, 24 s | 7.3 to 7.5 s | 7.8 s | Over 108; 6.7; 7.4 s |
| | The fold | 30, 24, 24 s | 7.5 to 8.2 s | 9.8 s | Not run |
| `churn`: two at a time restart, stall, flap or come back empty, with seeds 1 to 3 | To v2 | 44, 30, 24 s | 8.5 to 14.8 s | 18.1 s | 126; 6.8; 11.1 s |
| | The fold | 66, 49, 62 s | 9.0 to 17.9 s | 19.1 s | Not run |

**Under constant restarts a migration takes up to 2.75 times as long, and payments wait longer than with 0.6.0.** Every returning validator had caught up within 29 s, which was at most a third of its time.
No block passed the budget. By the count of 0.6.0, which includes a returning validator's waits for staging, 3 to 8 did in each run with faults. `verify` checked the first run of `down` and of `churn`.

## 60 validators in four regions

`standin` with 20 million accounts and 40 million items, with no injected fault. Each validator had its own 2-core machine, with
these round trips. The slowest took 1.4 to 2 times as long as the median. The time runs from the stamp of block H-1, where staging starts, to that of F.

| Upgrade | H to F | Slowest block | Finality p99: before; during; the worst ten blocks | A node's peak memory |
|---|---|---|---|---|
| To `marrow-v2`, run 1 | **54 s** | 1,121 ms | 7.0; 7.2; 7.2 s | 1.4 GiB |
| Run 2 | **54 s** | 1,080 ms | 7.1; 7.3; 7.3 s | 1.3 GiB |
| Run 3 | **54 s** | 1,241 ms | 7.3; 7.3; 7.5 s | 1.3 GiB |
| The fold to `marrow-v3`, after run 3 | **150 s** | 1,457 ms | 6.9; 7.5; 17.1 s | 1.6 GiB |

That is 4.5 million items a block to v2, or 54 times the 83,000 of the [Polkadot SDK's benchmark](../../experiments/peer-substrate), which has one thread and no transfers, signatures or fsync.
A node's disk peaked at 3.6 GB with history, from 2.9 GB, and at 4.5 GB in the fold.

The fold carried all the traffic, although one machine was lost during it. The giant account's payments waited for its conversion, up to 24 s at the 99th percentile, and 495 reads were
refused. wide-area.md has runs with faults, and `verify`.

**These machines had no very slow one among them.** One that needs most of its budget for the calls alone holds the migration to a third or a sixth of the others' pace,
and may pass its budget. `migration.held_by` names it: give it a faster machine, or remove it.

![Run 3: progress, block time against the budget, and latency](run-of-0.5.png)

## Four validators

10 million accounts, to `marrow-v2`, three runs of each row. The rows of each group ran alternately on the same machines.

| Machines | Case | H to F |
|---|---|---|
| Two cores for each validator | Even | 30, 30, 30 s |
| | One stopped for 10 ms in every 20 | 36, 30, 30 s |
| `stepwise demo` on one 8-core machine | 0.5.0 | 30, 30, 30 s |
| | Release 0.4.0 | 180, 174, 210 s |
| | The first version | Stopped at 19, 20 and 24% after about 600 s, and not judged. Some blocks passed the budget |

## Short blocks and syncs

Four local validators had two cores each, with 10 million accounts, standard traffic, their files in memory and 4 ms for each sync. The commit was `fef68f2`, and other benchmarks used 21 of the machine's 32 cores.

| Block time | H to F | Finality p99 | Slowest block | Syncs a block |
|---|---|---|---|---|
| 6 s | 18 s | 7.3 s | 794 ms | 48, of which 32 were for the state |
| 500 ms, two runs | 24 and 20 s | 0.7 s | 152 ms | 21 and 22 |
| 250 ms. **The checks failed:** 8,089 accepted calls never ran, and one block passed its budget | Stopped at 37% after 458 blocks | 12.5 s | 86 ms | 14 |

A commit waits for three of those syncs, and for two more when the history starts a file. An idle validator makes 12 a block, where release 0.6.0 made 36. A new one makes about 6 more in each of its first 70 blocks.

```sh
scripts/benchmarks/short_blocks.py 500ms --verify  # 10 million accounts, 3,000 transfers a second, two cores each
scripts/benchmarks/power_loss.py --help            # checks that power cuts lose no block that a node has shown
```

## Marrow's size

**A projection gives 1.6 hours for 120 million accounts and 900 GB on 8 cores, with a fast disk.** It scales the first run below by 86.
The second projects 77 minutes for the accounts alone, which agrees.

Both use `marrow-v2-padded`, which costs 120 µs an account. Four validators each had an 8-core machine, and started cold. The memory limit is a cgroup's, and covers the page cache too.

| Data | Memory | Result, one run each |
|---|---|---|
| `marrow`, 1.4 million accounts, 10 GB | 2.3 GiB | 66 s from H to F. The slowest block took 1,074 ms |
| `standin`, 20 million accounts, whose headers do not fit | 2.0 GiB | 156,000 accounts a block, for 40 blocks. The slowest block took 850 ms |

- The sweep's weight allowance is the limit: staging used about half of the cores. A motion can raise the block weight, which also lengthens the heaviest block that a lying leader can force.
- The conversion keeps each memo, so swept pages are stored as patches. One that changes every byte writes about ten times as much.
- A slow disk adds the time to read all 900 GB: an hour at 250 MB/s, by arithmetic.

## The whole job

`scripts/benchmarks/whole_job.py` ran once on 120 million `standin` accounts, which take 17.15 GB. Four validators and a client each had eight cores of a shared AMD EPYC, 32 GiB of memory and 25.6 GB of disk.
Such machines differ in speed by up to a factor of two. Room is given as a share of the state.

| Step | Time | Room |
|---|---|---|
| `genesis generate` | 141 to 201 s | 1 |
| Seeding a home | 9 to 11 s | 0.000 |
| `snapshot save` | 93 s | 1 |
| The same with `--base`, after 30 s of traffic | 14 s | 0.06 |
| `rehearse` | 19 min, seven of them on blocks that [a bug](../bugs/checks/rehearsal-waited-for-a-quorum.md) made too small | 0.34 |
| H to F for `marrow-v2`, with one validator away and one slow | 246 s | At most 0.38 |
| That validator's return with an empty disk | 99 s | |
| `verify` | 11 min | 0.21 |

The rehearsal and the audit passed, in 2.4 GiB of memory at most, and none of 1.6 million payments was lost or wrong. **The load's check failed:** before H, the slow validator overran the budget three times.
A backlog from those blocks lasted until H + 10, so the slowest payment took 127 s. After that, finality p99 was about 7 s.

On a `marrow` state of 3.6 GB the tools took these times and this room, in one run each beside other benchmarks:

| Step | Now | 0.6.0 |
|---|---|---|
| `snapshot save` | 23 s | 11 s |
| `rehearse` | 29 s; 0.09 | 53 s; 1.08 |
| `rehearse` of a conversion that changes every byte. One block passed its budget | 113 s; 0.12 | Not run |
| `verify` | 23 s; 0.08 | 38 s; 2.11 |

`rehearse` and `verify` read the state three times. For 900 GB at 300 MB/s that is 2.5 hours each, by arithmetic. They have not been measured on a state that exceeds memory.

If no header is in the page cache, a block of standard traffic on 10 million accounts makes 20,000 to 26,000 reads from the disk, of 150 to 210 MiB in all (four blocks of a rehearsal, with the cache emptied before each).
A disk of 3,000 operations a second cannot do that within a slot, so such a machine needs the memory that `node ready` names.

## Payments

Four validators on separate machines, loaded from their first blocks. A new chain starts with small blocks, so the first p99 is from after that backlog had cleared.

| Machines and accounts | Transfers a second | Finality p99 | The same in the worst ten blocks, at the start |
|---|---|---|---|
| 8 cores, 20 million, while migrating | 18,000 | 8.1 s | 9.3 s |
| | **25,000**, two runs | 8.5 and 8.2 s | 16.7 and 14.5 s |
| | 35,000 | A growing backlog, at about 25,000 carried. Not judged | |
| 2 cores, 10 million | **8,000** | 7.8 s at most in any block | 9.4 s |
| | 10,000 and 12,000 | A growing backlog, at about 8,000 and 10,000 carried | |

At 25,000 a second a node takes 4.8 GiB of memory.

`scripts/benchmarks/capacity.py` offered 20,000 transfers a second to four local two-core validators, with 10 million accounts under `marrow-v2`. **Neither build carried that, and the newer one carried less.**
Each ran once, at different times and on different cores of a 32-core machine that ran other cases too. Two more cases, at 26,000 a second and with a slow validator, timed out with no result.

| Build | Transfers a second carried | The median block's finality p99 | A voter's median block: signatures, execution, commit |
|---|---|---|---|
| `d6cb4ba` | 9,800 | 65 s, and growing | 316, 754 and 190 ms |
| 0.6.0 | 11,900 | 42 s, and growing | 340, 766 and 139 ms |

The verdicts of those two runs were not kept. At `fef68f2` the two builds ran side by side, and then with their cores swapped, on a machine without AVX-512 IFMA that also ran a third network.

| Transfers a second offered | Result |
|---|---|
| 9,000 | Carried, with a finality p99 of 7.2 s in the median block and 7.5 s in the worst. A node took 1.9 GiB |
| 16,000, not judged | A growing backlog. The median block held 56,000 and 79,000 calls, and with 0.6.0 it held 62,000 and 80,000 |
| 8,000, with one validator stopped for half of the time, not judged | A growing backlog. The median block held 45,000 calls |

On four 8-core machines, an earlier build of 0.7.0 carried about 21,000 of 45,000 transfers a second while migrating, in 6.6 GiB. That run was not judged.

The next table gives the milliseconds to read, update and hash 20,800 of 10 million headers on two cores, with all three programs running side by side.

| Keys | `d6cb4ba` | 0.6.0 | The `constantinople` benchmark of `commonware-storage`, always with uniform keys |
|---|---|---|---|
| Zipf, two runs | 56 and 66 | 67 and 72 | 38 and 44 |
| Uniform | 69 | 71 | 40 |

The newer build took 670 to 700 MB of memory for that, and 0.6.0 took 460 to 530.

| Among the 60 two-core validators | |
|---|---|
| The median block of standard traffic: on the median validator; on the slowest | 450 ms; 640 ms |
| Calls in the median block, with 11,000 transfers a second offered. From the logs, and not judged | 42,000 |

`scripts/bench traffic` puts four validators and the clients on one machine, here of 8 cores, with 10 million accounts. 0.5.0 ran three times and 0.4.0 once, between them.

| Measure | 0.5.0 | Release 0.4.0 |
|---|---|---|
| The whole process's processor time for a call | 70 to 79 µs | 105 µs |
| After all are down for 60 s: the slowest payment; blocks with a p99 over 10 s | 76 to 82 s; 6 to 8 | 109 s; 15 |
| The worst block's finality p99 from a new chain's start, with one of four killed | 6.8 s | 7.3 s |

## Reads

A whole validator had one core, and 32 connections over loopback asked it for 100,000 of 10 million accounts, with no payments and no TLS. Other benchmarks ran on the rest of the 32-core machine.
The table gives the median and the range of three runs of `scripts/benchmarks/reads.py`, at commit `d6cb4ba`. Every balance was checked, and one proof of each form in each run.

| Read | Bytes | A second | With 0.6.0 |
|---|---|---|---|
| Plain | 404 | 16,000 (11,600 to 16,400) | 14,500 (13,500 to 15,300) |
| With a full proof | 184,000 | 2,050 (1,980 to 2,200) | 810 (730 to 890) |
| With a compact proof | 8,500 | 5,400 (4,400 to 5,600) | |
| With one validator's signature | 1,900 | 9,000 (8,800 to 9,100) | |

## Postings and statements

`scripts/benchmarks/feed.py` gave these at `d6cb4ba`, with a million accounts, beside other benchmarks on a 32-core machine. Each history was read three times at the default page.

| Measure | Figure |
|---|---|
| The feed's calls a second, after standard traffic | 224,000, 312,000 and 287,000 |
| The same with 0.6.0, which has no postings. Its load did not pass its checks | 66,000 to 69,000 |
| After 10,000 transfers a second | 220,000 to 231,000 |
| The calls that a filter passes over in a second there, in one read: by account; by owner | 543,000; 176,000 |
| The time until a follower had indexed each block, at 10,000 transfers a second | 1.3 to 1.8 s, and not growing in 90 s |

The example `statement_speed` gave no result for 100 million postings within 11 minutes there, on two cores and a shared disk.

The next figures are single runs on four cores of a busy machine.

| Measure | Figure | How |
|---|---|---|
| The share of postings in a follower's processor time on a block | About 2% | `perf` on the example `transfer_blocks`, with a million accounts. It counts the functions that make them, and not their hash |
| Transfers that the mirror stores in a second | 8,300 | Synthetic pages of 10,000, 200,000 accounts, and PostgreSQL's files in memory |

The example `statement_speed` times the index and its pages at any size.

## The validators' trial

The full trial of a conversion to v2 takes 2.6 µs of processor time an item, which is 53 s for 20 million items. In that run it found and named the one item that the module could not convert.
The command is `scripts/benchmarks/trial.py bad-item`, here with four validators of 0.7.0 that shared three cores.

The cases `tried` and `skipped` compare block times, finality and the time from H to F with and without the trial. In three pairs of runs at `c2547d5`, four two-core validators had 10 million accounts.
The median block took 330 to 402 ms with the trial and 367 to 375 ms without. Finality p99 was 6.4 to 6.5 s either way, and H to F took 12 s in all six. The full trial took 78 to 90 s.

## The cost of an item

The slowest validator's processor time for staging an item sets a migration's pace. The table gives core-µs an item at `c2547d5`, and in brackets how many times less that is than in 0.6.0.
Each figure is the median of three runs that alternated with 0.6.0, on two cores of a 32-core machine that ran all the cases at once.

| Upgrade | Module | `standin`, 10 million accounts | `marrow`, 200,000 accounts |
|---|---|---|---|
| To `marrow-v2` | Built with each release's SDK | 0.63 (1.36) | 2.25 (1.56) |
| | As 0.6.0 shipped it | 0.79 (1.13) | 2.59 (1.33) |
| The fold | Built with each release's SDK | 1.36 (1.77) | 5.64 (1.30) |
| | As 0.6.0 shipped it | 1.73 (1.40) | 5.71 (1.25) |

On a quiet machine, `python3 scripts/benchmarks/item_cost.py` builds both releases and compares them, in the fold too. `--own` adds your own module.

## Indexes and sums

`scripts/benchmarks/registers.py live` migrates 20 million accounts to `marrow-v4` under traffic, on four local validators with two cores each. It ran twice at `d6cb4ba`, on a 32-core machine with another benchmark.

| Module | H to F | Finality p99 | Slowest block | One validator's staging |
|---|---|---|---|---|
| With its index and its sum | 114 s in both runs | 6.7 s | **2,569 ms, which is over the budget,** and 1,734 ms | 88 and 81 core-s |
| With neither | 30 s in both | 7.3 s | 1,399 and 1,200 ms | 38 and 34 core-s |

The next figures are processor times on one engine, with 5 million `standin` accounts, on a busy machine. They compare `marrow-v4` with the same module less its index and its sum.

| | With neither | With both | Ratio |
|---|---|---|---|
| The upgrade, in core-µs an item (two runs) | 1.0 to 1.3 | 2.5 to 3.2 | 2.0 to 3.2 |
| Its blocks, each with up to 800 ms of steps | 1 to 2 | 4 to 5 | 2 to 5 |
| A call without its signature, in core-µs (three runs). With both, `marrow-v4.1` checks the position | 25 to 28 | 32 to 35 | 1.22 to 1.28 |

On a quiet machine, `python3 scripts/benchmarks/registers.py live engine` measures these at 20 million accounts.

## Other times

| Job | Result |
|---|---|
| `migrate` of 10 million accounts on two cores, at `26e7202` | 21 s, or 1.6 core-µs an item |
| What a provisional upgrade to `marrow-v2` adds, on two cores of an AMD EPYC (`scripts/benchmarks/provisional.py`, three runs of each profile, at `c2547d5`) | With `standin`, 14% to a conversion and 3% to a call without its signature. With `marrow`, 38% and 24% |
| The same at `0a458e9`, which converts each written record again (one run on a busy machine, with a million and 50,000 accounts) | With `standin`, 21% and 3%. With `marrow`, 40% and 23% |
| The slowest payment after four two-core validators were all down for 60 s (`scripts/benchmarks/outage.py`, three runs, at `c2547d5`) | 76 to 78 s, and none expired. In two runs one block passed the budget |
| History kept for each transfer of standard traffic, on a million accounts (one run of 90,000 transfers each; the example `history_bytes` of `stepwise-chain` measures any home) | 133 bytes with its postings, and 288 in 0.6.0 |
| State sync of 1.3 GiB from nine peers, over a round trip of 180 ms (`scripts/benchmarks/state_sync.py`, three runs, at `4f8d710`) | 101 to 108 MiB/s |
| The same for about 1 GiB from three peers, one run each on a busy 32-core machine: idle; migrating under traffic; idle with a TCP window of 32 MiB in place of 4 | 58; 50; 152 MiB/s |
| State sync of 3.7 GiB from nine peers over 180 ms, at `d6cb4ba`, beside other benchmarks: three runs; one on a link of 90 MiB/s; one on a disk of 125 MiB/s | 287 to 378; 77; 101 MiB/s |
| The same for 1.2 GiB, one run each: `d6cb4ba`; 0.6.0 | 206; 123 MiB/s |
| Appending a block of standard traffic to the history, packed and plain, in one run at `d6cb4ba`; the same on a disk of 125 MiB/s | 12 and 7 ms; 43 and 53 ms |
| What a remote witness adds to finality on an idle devnet: 20 ms away; 70 ms away | 55 ms; 200 ms |
| Checking one change of validators | About 2 ms for each validator |
| The memory of `load --judge`, for 444,000 transactions on 50,000 accounts | 182 MiB |

## Consensus under faults

These are in simulated time, from `cargo test --release -p stepwise-consensus --test network -- --show-output`. Rows marked * have one-way delays of 10 to 105 ms, and the others 1 to 10 ms.

| Event | Result |
|---|---|
| A leader is killed as its turn begins, or freezes * | One block is under 0.1 s late, or 1.0 to 2.5 s |
| 4 leaders in a row, of 13, are killed or freeze * | One block is 0.7 or 1.3 s late |
| A dead leader's later turns * | Under 0.5 s late |
| A leader's timestamp is 30 s ahead, or behind | The longest interval is 12.3 s, or 7.1 s |
| A 2-2 split heals after 60 s * | Final after about 1 s |
| A needed validator returns at once, or after 60 s | Final after 6.3 to 7.8 s, or 0.7 s |
| All restart after a power loss, with remote witnesses | Final in about 0.5 s, even if f stay off, or 2.4 s if the last block was invalid |
| The validators change * | No block is late |

## The store

    cargo run --release -p stepwise-state --example blocks -- build DIR 20000000
    MIMALLOC_PURGE_DELAY=-1 cargo run --release -p stepwise-state --example blocks -- run DIR 20 800000

This times the store alone, with no staging, on 20 million headers and 21.3 million entries. Each block updates 36,000 headers, and inserts or deletes 2,000 entries.
Each size ran once, on two cores of a busy machine with ext4. The files fitted in the page cache, and blocks ran back to back, which flatters the times.

| Phase | Block, median / worst | Of that: reads, edits, commit | Processor a block | Written a block | Disk over live, median / worst |
|---|---|---|---|---|---|
| Traffic | 202 / 351 ms | 55, 90, 54 ms | 335 ms | 7 MB | 1.02 / 1.04 |
| Traffic and 800,000 items swept | 384 / 1,022 ms | 40, 74, 109 ms | 684 ms | 88 MB | 1.10 / 1.14 |
| Traffic after the sweep | 155 / 171 ms | 43, 77, 34 ms | 291 ms | 9 MB | 1.07 / 1.09 |

Memory peaked at 879 MB, and opening the store took 1.2 ms.

| Accounts | Disk after the build | Peak disk | Worst disk over live |
|---|---|---|---|
| 1 million (`run DIR 40 100000`) | 0.17 GB | 0.31 GB | 1.52 |
| 5 million (`run DIR 40 800000`) | 0.87 GB | 1.26 GB | 1.27 |
| 20 million | 3.43 GB | 4.65 GB | 1.14 |

## On one machine

```sh
scripts/bench                                          # every part but marrow; --help lists them
scripts/bench upgrade --accounts 10000000 --cores 2    # four validators, each on two cores of its own
scripts/bench upgrade --binary OTHER/stepwise          # another build, to compare
scripts/bench uneven                                   # with one validator on a busy host
scripts/bench --plot REPORT.json                       # a report of `demo --json` or `load --json`
```

`upgrade` runs `stepwise demo`, and leaves its report and a plot like the one above in `target/bench/`. It exits with 3 if a check
does not hold, and then prints the validators' logs. `stepwise load --judge RECORD --json` makes a report from a record.
