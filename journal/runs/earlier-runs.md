# Benchmarks of earlier versions

[docs/performance.md](../../docs/reference/performance.md) has the current figures and the method. These are the ones that they replaced.
[first-version.md](first-version.md) and [sixty-validators.md](sixty-validators.md) have more. The machines were AMD EPYC virtual machines.
Between separate ones, packets were up to 60,000 bytes and an fsync took under a millisecond, and both flatter latency.

## 0.4.0 against 0.3.0

The two ran alternately on an idle 32-core machine, at 9c06af7 and 25806d7, with `scripts/bench upgrade --accounts 4000000 --cores 2`.
The current page has 0.4.0's row. 0.3.0 had 533,000 to 666,000 items a block, a slowest block of 1,558 ms, and finality p99 of 7.8 to 10.7 s before
the migration and 7.0 to 8.8 s during it. Every check held. That machine took three times as long for signatures as others did.

## 0.3.0 against 0.2.0

The two ran alternately on an idle machine, with `scripts/bench upgrade --accounts 4000000 --cores 2`.

| | 0.2.0 | 0.3.0 |
|---|---|---|
| Enactment to finish | 66, 66, 66 s | 78, 84, 72 s |
| Finality p99 during the migration | 7.0 to 8.4 s | 6.9 s |

Every check held, and the slowest block took 1,621 ms. So 0.3.0's migration took about 18% longer. [pace.md](../decisions/pace.md) has what its margins cost.

## Marrow's size, on separate machines

Four validators each had an 8-core machine, with a limit of 4.4 GiB that included the page cache, and started cold. Each size ran
twice: at commit 5cea3ea, and then at 84ab9e8. In the second series one machine took up to twice as long for a step as another, and
the slowest validator sets the pace. Each cell gives both runs.

| | 350,000 accounts, 2.5 GB | 700,000, 5.1 GB | 1.4 million, 10.2 GB |
|---|---|---|---|
| Enactment to finish | 78; 108 s | 132; 156 s | 234; 367 s |
| Blocks of headers, blocks of holds | 7 and 6; 12 and 6 | 13 and 9; 17 and 9 | 26 and 13; 44 and 17 |
| Marrow, projected by accounts | 7.4; 10.3 h | 6.3; 7.4 h | 5.6; 8.7 h |
| **Marrow, projected by bytes** | 7.7; 10.6 h | 6.5; 7.6 h | **5.7; 9.0 h** |
| Slowest block | 1,594; 1,429 ms | 1,683; 1,431 ms | 1,655; 1,607 ms |
| Finality p99 during the migration | 6.6; 6.6 s | 6.6; 6.6 s | 6.6; 9.1 s |
| Finality p99 in the worst ten blocks | 6.6; 6.8 s | 12.7, before the enactment; 6.8 s | 7.6; 12.4 s |
| A node's peak memory | 2.2; 2.2 GB | 2.5; 2.6 GB | 2.9; 2.7 GB |
| Bytes written for each byte of state, history included | 1.13; 1.23 | 1.14; 1.17 | 1.15; 1.24 |
| Peak disk without history, second run | 2.7 GB | 5.7 GB | 11.0 GB |
| `stepwise migrate`, and how many times longer the live runs took | 12 s: 6.5; 9.0 | 32 s: 4.2; 4.9 | 40 s: 5.9; 9.3 |
| Reading, hashing and writing the same files, and likewise | 2.0 s: 39; 54 | 5.0 s: 26; 31 | 4.9 s: 47; 74 |

In all six the roots agreed, no block passed the budget, and nothing was refused, lost or wrong. `verify` finished once, at the smallest
size, and matched the offline root. The last two rows ran once each, on 8 threads and under the same limit.

On equal machines the padded conversion took two thirds of the time, at about 55,000 accounts a block. That alone projects to 3.6 hours.

## Marrow's size, on one machine

`scripts/bench marrow --accounts 700000 --cores 8` with 0.4.0: four validators on 8 cores each of one 32-core machine, cold, with one disk, no memory limit
and the load on their cores. In the first two runs the cores waited for the host 12 and 19% as long as they ran. The third was on another, quiet machine.

| | First run | Second run | Third run |
|---|---|---|---|
| Enactment to finish | 234 s | 252 s | 276 s |
| Blocks of headers, blocks of holds | 18, 21 | 21, 21 | 24, 22 |
| **Marrow, projected by bytes** | **11.6 h** | **12.5 h** | **13.7 h** |
| Marrow, projected by accounts | 11.1 h | 12.0 h | 13.1 h |
| Slowest block | 1,727 ms | 1,919 ms | 1,572 ms |
| Finality p99: during the migration, in the worst ten blocks | 6.7, 7.0 s | 6.9, 7.8 s | 7.4, 9.4 s |
| A node's peak memory | 2.0 GB | 2.1 GB | 2.0 GB |
| Peak disk without history | 5.8 GB | 5.8 GB | 6.0 GB |
| Bytes written for each byte of state, history included | 1.35 | 1.37 | 1.40 |
| `stepwise migrate` on the same 8 cores | 21 s | 22 s | 21 s |
| Reading, hashing with SHA-256, writing and syncing the same files | 3.2 s | 4.8 s | 5.6 s |

The roots agreed, `verify` passed, no block passed the budget, and nothing was refused, lost or wrong.

That is about twice the hours of the runs above. To tell the code from the machine,
it ran with `--binary`, once for each version. Every check held.

| Version | Machine | Enactment to finish | Blocks of headers, blocks of holds | Projected by bytes |
|---|---|---|---|---|
| 0.2.0 | That of the third run, just before it | 276 s | 17, 29 | 13.7 h |
| 0.3.0 | Another, which ran nothing else | 186 s | 17, 14 | 9.2 h |

So on one machine 0.2.0 and 0.4.0 took equally long. One pair does not rule out a slower sweep of headers:
0.4.0 took 24 blocks for them there, and 18 and 21 elsewhere. On separate machines 0.4.0 then projected 8.1 hours, inside the earlier range.

## 15,000 transfers a second, on separate machines

20 million `standin` accounts, on four validators with an 8-core machine each and no added delay. One run, at commit d68cc71.

| Measure | Result |
|---|---|
| Enactment to finish | 186 s, 31 blocks of about 100,000 calls each |
| Block work: median, p99, slowest | 1,154, 1,747, 1,894 ms |
| Finality p99 during the migration | 9.7 s, against about 8 s in the ten blocks before it |
| Transactions | 4,875,798, all final. 92,712 were refused at first, all in the chain's first 10 s |
| A node's peak memory | 3.2 GiB |

Nothing was lost or wrong, and `verify` passed. The rate held, but transfers were about a fifth slower at p99.

0.4.0 did not carry it. We had blamed that on a shared machine, wrongly: it failed on separate ones too, before the enactment as well.
To look for a cause, d68cc71 and 0.4.0 ran alternately on one idle machine, with no upgrade: 72 s at 15,000 a second on 4 million accounts.
Each validator was pinned to 7 cores after its start, and the load to 4. Every check held.

| Three runs each | d68cc71 | 0.4.0 |
|---|---|---|
| Block work for each call, median, µs | 14.1, 8.2, 10.1 | 9.8, 11.4, 11.0 |
| Block work, median, ms | 1,102, 923, 1,114 | 816, 984, 991 |
| Slowest block, ms | 1,924, 1,848, 1,689 | 1,621, 1,838, 1,752 |
| Largest block, thousands of calls | 97, 126, 123 | 116, 102, 94 |
| Refused attempts | 255,073, 0, 0 | 0, 0, 0 |

A call's cost lies inside the old range, so the runs show no slower code. In two pairs of three the old commit built larger blocks, which fits
the [wider margin](../decisions/pace.md) that came since. The noise is too large to prove it. We kept the margin: without it blocks passed the budget under faults.

## On one busy machine

Each row is one run of `scripts/bench upgrade` at commit 6090a67. The validators shared one disk, and other work kept the 32 cores at a
load average of 20 to 70. In all three the roots agreed, the offline root matched, and no answer was wrong.

| Transfers a second | Cores each | Accounts | Items a block | Slowest block | Finality p99 before / during | Refused |
|---|---|---|---|---|---|---|
| 3,000 | 2 | 10 million | 909,000 | 1,729 ms | 8.5 / 6.9 s | 0 |
| 6,000 | 6 | 6 million | 1,199,000 | 1,717 ms | 9.8 / 7.2 s | 0 |
| 15,000 | 6 | 6 million | 99,000 | **2,388 ms** | **45 / 552 s** | **85%** |

At 15,000 on those shared cores the median block carried a quarter of the traffic, and 46 accepted transactions expired.

## Against the Polkadot SDK

Each figure for the SDK is the best of three runs. The second row is of commit 8d8adf4.

| Where | The SDK's items in 2 s | Our items a block | Ratio |
|---|---|---|---|
| Two cores of one validator of the 3,000-a-second run above, just afterwards | 81,000 | 909,000 | 11.3 |
| A spare 2-core machine of the 60-validator run | 57,000 | 667,000 | 11.7 |

The targets keep the higher 83,000, which came from a faster machine.

## A fold's blocks in 0.3.0

Nothing was staged yet, and calls ran one by one. These are the ranges of three runs' medians of the `upgrade_blocks` example, with 8 steps a block,
on 20 million `standin` accounts, on two cores of an idle machine, without signatures.

| Milliseconds on two cores | `marrow-v2` | `marrow-v3` |
|---|---|---|
| 19,800 standard calls, in the first blocks after H | 251 to 271 | 415 to 505 |
| The same in block H, with none of the state in the kernel's page cache | 528 to 544 | 868 to 991 |
| 8 steps of the sweep | 133 to 147, for 233,000 items | 189 to 237, for 149,000 |
| 8 steps of a job, about 140,000 holds | | 199 to 227 |
| The synced commit | 67 to 79 | 59 to 89 |

With that version, four [quiet two-core machines](../decisions/fold.md#why-60-validators-still-fell-short) carried 3,000 transfers a second in a fold, but 60 of uneven speed did not,
although the fold's rehearsal had passed.

## The store of 0.2.0

One run of the `blocks` example with 20 million accounts, on a 2-core machine with 8 GB. The record cache was 80 MiB smaller than today's.

| Phase | Block, median / worst | Of that: reads, edits, commit | Processor a block | Written a block | Disk over live, median / worst |
|---|---|---|---|---|---|
| Traffic | 346 / 581 ms | 77, 149, 116 ms | 684 ms | 34 MB | 1.08 / 1.12 |
| Traffic and 800,000 items swept | 572 / 792 ms | 65, 138, 191 ms | 1,049 ms | 113 MB | 1.13 / 1.16 |
| Traffic after the sweep | 317 / 437 ms | 67, 144, 90 ms | 577 ms | 34 MB | 1.10 / 1.12 |

With 120 million accounts (12.8 GB of headers) on 8 cores, a limit of 4.4 GiB that includes the page cache, and cold caches,
the same traffic took a median of 248 and 282 ms a block in two runs of 15 blocks, and 434 ms at worst. Reads were 159 and 179 ms of that.
The process held 510 MB, and opening took 2 ms.

## The tools of 0.3.0

One run each on a 32-core machine. Cells give seconds, cores and MiB.
`standin` had the machine to itself, but perhaps for four idle validators. `marrow` had 24 cores while other jobs kept the load at 40 to 60,
so its times are high and noisy.

| Command | `standin`, 20 million | `marrow`, 20,000 | 200,000 |
|---|---|---|---|
| `genesis generate` | 13.2, 11.2, 833 | 2.3, 2.1, 483 | 6.1, 3.0, 599 |
| `export`, JSON Lines | 3.0, 27.5, 747 | 1.0, 2.4, 619 | 2.5, 4.1, 704 |
| `export`, CSV | 4.8, 29.2, 610 | 1.2, 3.0, 591 | 1.9, 5.0, 632 |
| `genesis import`, JSON Lines | 17.4, 10.0, 1,083 | 1.7, 2.1, 705 | 11.5, 2.2, 1,090 |
| The same, shuffled | 19.0, 9.7, 1,077 | 2.2, 2.4, 690 | 10.2, 2.5, 1,084 |
| `genesis import`, CSV | 17.1, 8.3, 1,139 | 2.0, 1.8, 699 | 6.3, 2.5, 1,150 |
| The same, shuffled | 23.1, 7.4, 1,223 | 2.6, 2.2, 742 | 9.4, 2.5, 1,094 |
| `migrate` | 8.6, 14.9, 796 | 1.9, 1.7, 505 | 4.6, 3.2, 619 |
| `rehearse` | 43.1, 18.1, 2,654 | 8.7, 2.2, 854 | 21.7, 3.7, 1,668 |

Another `genesis generate` of 20 million, the first on that machine, took 21.3 s.

Four validators with 2 s blocks and 20 million `standin` accounts shared one otherwise idle machine with these commands.

| Wait | |
|---|---|
| `devnet up` | 13.2, 4.7, 415 |
| `node seed` | 2.0, 5.8, 200 |
| `load --duration 1s`, from start to report | 4.1, 3.4, 831 |
| `snapshot save`, in mid-migration under load | 10.4, 4.4, 1,252 |
| State sync of an empty follower, likewise | 14.2, 3.9, 1,799 |
| A validator's restart after `kill -9`, likewise, with a warm page cache | 1.2, 1.7, 479 |
| `load --judge`, 668,347 calls | 3.6, 2.0, 831 |

Two blocks of that run passed the budget of 666 ms, the first with 1,018 ms on one node. Every other check held.

The run met a time limit during `verify`.

Reads were timed in mid-migration at 3,000 transfers a second: 300 over one connection, and 5 commands. Cells give milliseconds.

| Read | Query: HTTP median, p99 | `query` | Proof: HTTP median, p99 | `proof get` |
|---|---|---|---|---|
| A random account | 0.5, 4.7 | 12 | 4.5, 7.2 | 576 |
| The giant account | 0.5, 2.2 | 11 | 4.3, 10.7 | 583 |
| One of its hold ids, present or not | 0.5, 1.9 | 13 | 5.0, 12.1 | 572 |
| A page of 100 of its holds | 4.9, 12.8 | 19 | 13.9, 21.6 | 611 |

`proof get` compiles the runtime each time. A page of 1,000 calls of the feed takes 4.9 ms, 11.9 ms at p99, and 54 ms by command.

## The figures that 0.4.0 published

Every run has default settings, 6 s blocks with a budget of 2 s, and standard traffic at 3,000 signed transfers
a second unless it says otherwise. Commits are synced, and every answer is checked. The machines are AMD EPYC virtual machines.
Between separate ones, packets were up to 60,000 bytes and an fsync took under a millisecond, and both flatter latency.

### 0.4.0: 60 validators in four regions

`standin` with 20 million accounts, 40 million items, to `marrow-v2`. Each validator had its own 2-core machine. **This is one run of 0.4.0,
with kills, partitions, pauses and a power loss on all.** wide-area.md has its method, its faults and each promise.

| Measure | Must | Goal | Measured |
|---|---|---|---|
| **Enactment to finish** | 10 min without faults | 5 min | **11 min 51 s with the faults**: 711 s, 111 blocks |
| Items a block between faults, against the Polkadot SDK's 83,000 | 5 times | 10 times | 532,000: 6.4 times. Over all blocks, 360,000: 4.3 times |
| Block work, over every validator and block of the migration | 2 s at most | p99 1.5 s | 1,846 ms at most, p99 1,502, median 953 |
| Finality p99 between faults, in the median block | 10 s | 8.5 s | 7.3 s, as before the enactment |
| The same with 19 validators dead, in the worst block | 13 s | 11 s | 8.2 s |
| Finality p99 over the whole migration, outages included | | | **86 s** |
| Refusals, all retried with success | 0 without faults | 0 | 261,735 attempts to pay, and 12,265 to read |
| A node's peak memory | 3 GiB | 1.5 GiB | 1.76 GiB |
| A node's peak disk, history included | | | 4.4 GB |

At the pace between faults, the migration is **projected at 7.5 minutes** without them. That was not run on this version.
Version 0.2.0 took 6, with a thinner margin that let blocks pass the budget under faults.

**A new chain needs a few blocks to carry full traffic.** They grow only as their cost is measured, so finality p99 was 11 s in blocks 4 and 5.

### 0.4.0: Marrow's size

**A projection gives 8 hours for 120 million accounts and 900 GB on 8 cores, or up to 10 with cold headers.** That meets the limit of
12 hours and misses the goal of 4.

It comes from one run of 0.4.0 with 1.4 million accounts of the `marrow` profile, 10 GB, to `marrow-v2-padded`, which costs 120 µs an account.
Four validators each had an 8-core machine, with a limit of 4.4 GiB that included the page cache, and started cold.

| Measure | Result |
|---|---|
| Enactment to finish | 324 s: 35 blocks of headers and 19 of holds |
| **Marrow, projected** by bytes, by accounts | **8.1 h**, 7.7 h |
| Block work: median, p99, slowest | 1,219, 1,549, 1,580 ms |
| Finality p99: before, during, in the worst ten blocks | 6.8, 6.8, 7.2 s |
| A node's peak memory, and peak disk with history | 2.5 and 11.3 GB |
| Bytes written for each byte of state, history included | 1.26 |

The roots agreed, `verify` passed, and nothing was refused, lost or wrong.

- All these headers fit in memory. Among 120 million that do not, a block's reads leave the sweep less time. By
  a measurement of 0.2.0, allow up to a quarter more.
- Memory follows what one block writes, and not the size of the state. We project 3 GB and the page cache.
- A sweep gets about a sixth of each 6 s at best, so the padded conversion alone takes 3 hours on 8 cores. The goal needs more cores.

`scripts/bench marrow --accounts 700000 --cores 8` makes the same projection from half the data, on one machine with 32 cores and 30 GB of disk.
With all four validators on one disk, three runs gave **11.6 to 13.7 hours**.

### 0.4.0: 15,000 transfers a second

**That goal is missed.** Four validators with an 8-core machine each and 20 million `standin` accounts carried about 11,000 in one run of 0.4.0.
The traffic makes 100,000 calls a block. The median block held 74,000, with 1,152 ms of work, and the sweep stayed near its floor of 144,000 items.
Finality p99 grew to 139 s, and 2.1 million attempts were refused. The load was stopped after 40 blocks of migration.
All 5,053,465 calls became final, none was wrong, and no block passed the budget.
An earlier commit carried the rate, and today's wider margin is the likely cause.
The required 6,000 holds, in the table below.

### 0.4.0: On one machine

`upgrade` runs `stepwise demo`, and leaves its report and a plot like the one above in `target/bench/`. It exits with 3 if a check
does not hold, and then prints the validators' logs. `stepwise load --judge RECORD --json` makes a report from a record.

Each row is `upgrade` with version 0.4.0, on a 32-core machine whose disk the validators shared. The machines ran nothing else, but for a build on
other cores beside the second row. In every run the roots agreed, the offline root matched, no block passed the budget, and no answer was wrong.

| Transfers a second | Cores each | Accounts | Runs | Enactment to finish | Items a block | Slowest block | Finality p99 before / during | Refused attempts |
|---|---|---|---|---|---|---|---|---|
| 3,000 | 2 | 4 million | 3 | 72, 66, 72 s | 666,000 to 726,000 | 1,523 ms | 8.1 to 8.3 / 7.0 to 7.3 s | 0 |
| 3,000 | 2 | 10 million | 1 | 120 s | 999,000 | 1,611 ms | **10.7** / 6.9 s | 0 |
| 6,000 | 7 | 6 million | 1 | 66 s | 1,090,000 | 1,669 ms | **11.9** / 7.6 s | 0 |
| 10,000 | 7 | 4 million | 1 | 264 s | 182,000 | 1,629 ms | **20 / 17 s** | **26,274** |
| 15,000 | 7 | 4 million | 1 | 282 s | 170,000 | 1,772 ms | **28 / 138 s** | **2.0 million** |

- "Before" is a new chain's first ten blocks, which grow only as their cost is measured. All rows but the first miss the 10 s limit there.
- Version 0.3.0 ran alternately with the first row, and took 90, 78 and 72 s. The ranges touch, so that shows no loss and proves no gain.
- At 10,000 the blocks just kept up, and at 15,000 they did not. Three more runs at 15,000, with 10 million accounts, were stopped after 8 minutes without a report.

#### 0.4.0: Against the Polkadot SDK

Its benchmark converts a million accounts on one thread, with no transfers, signatures or fsync. On two cores of
the second row's machine, while other jobs used the rest, four runs gave 73,000 to 84,000 items in 2 s. That row's items a block,
beside all its transfers, are **11.9 times** the best of them. The first table uses the 83,000 that the benchmark's page records.

## The stress scenarios of 0.4.0

0.4.0 staged nothing. The table has one run of each scenario, and two of `half-speed`, with one core for each validator and 1,000 transfers a second. Other jobs, mostly a second benchmark,
used the machine's other cores and its disk. All passed: no block was over budget, and no answer wrong.

| Scenario | Items | Duration | Slowest block | Finality p99 during | Refused attempts |
|---|---|---|---|---|---|
| `steady` | 4.0 million | 42 s | 1,458 ms | 7.0 s | 0 |
| `large-items` | 584,000 | 54 s | 1,548 ms | 6.8 s | 0 |
| `giant` | 3.0 million | 30 s | 1,422 ms | 7.1 s | 0 |
| `slow-gas` | 506,000 | 150 s | 1,467 ms | 6.4 s | 0 |
| `heavy` | 836,000 | 132 s | 1,576 ms | 8.5 s | 0 |
| `surge` | 4.0 million | 48 s | 1,483 ms | 7.2 s | 0 |
| `half-speed` | 4.0 million | 54; 66 s | 1,475; 1,944 ms | 7.0; 7.1 s | 0 |
| `overload` | 2.0 million | 168 s | 1,494 ms | 108 s | 84,121 |
| `killed` | 4.0 million | 54 s | 1,680 ms | 7.1 s | 0 |
| `restart` | 4.0 million | 48 s | 1,505 ms | 12.1 s | 5,282 |

`fold` was not run, but [wide-area.md](../../docs/reference/wide-area.md) has the same fold on separate machines.
[upgrade-day.md](upgrade-day.md#the-scenarios-before-020) has earlier runs.

## A runtime's entry points in 0.3.0

`cargo run --release -p stepwise-vm --example speed` times `marrow-v2` on one core, without storage or
hashing. These figures are from one run on a shared AMD EPYC virtual machine with 32 cores, at a load
of about 30. They include neither the check of totals nor the sweep's way of converting many items in one entry into the module.

| Call | Gas | Best | Median |
|---|---|---|---|
| Convert an account, and take its holdings before and after | 3,494 | 0.31 µs | 0.33 µs |
| The same for a hold with a 32-byte memo | 3,421 | 0.34 µs | 0.35 µs |
| The same with a 16 KiB memo | 44,597 | 4.0 µs | 4.5 µs |
| Fold a hold with a 32-byte memo in `marrow-v3`, with both holdings | 5,858 | 0.72 µs | 0.76 µs |
| Prepare a transfer | 5,578 | 0.60 µs | 0.63 µs |
| Execute a transfer | 21,527 | 1.3 µs | 1.3 µs |
| Query an account | 9,483 | 0.89 µs | 0.91 µs |
| Import an account | 8,020 | 0.64 µs | 0.67 µs |
| Export an account | 5,424 | 0.45 µs | 0.47 µs |

Compiling it takes about 0.2 s on one core. A module near the limits can take minutes.

## Commit 4f8d710, with staging and the second store format

### Four two-core validators

10 million accounts, each validator on its own machine. The first two rows ran alternately on the same machines, and so did the next two.

| Case | H to F | Blocks over budget |
|---|---|---|
| 4f8d710 | 54, 30, 36 s | 0 |
| Release 0.4.0 | Stopped at 23% after 258 s; 222, 222 s | 0 in the two that finished |
| Four even validators | 36, 36, 42 s | 0 |
| One of them stopped for 10 ms in every 20 | 42, 42, 42 s | 0. One run's worst finality p99 was 9.4 s |
| Disks capped at 125 MiB/s and 3,000 operations a second | 54 s; stopped at 40% after 96 s | **At least 1 in each**, all on one machine that was also slow at calls |

### Marrow's size

**A projection gives 1.8 hours for 120 million accounts and 900 GB on 8 cores with a disk of 1 GB/s, and 2.2 hours with one of 250 MB/s.**
It scales the largest run by bytes, which gives more than scaling by accounts.

The runs use the `marrow` profile and `marrow-v2-padded`, which costs 120 µs an account. Four validators each had an 8-core machine, and started cold.
With 32 GiB of memory the whole state could be cached. The limit of 2.3 GiB is a cgroup's, and covers the page cache too.
No block passed the budget and no answer was wrong. The last row is two runs, and each other row is one.

| Accounts | State | Memory | Disk | H to F | Slowest block | Finality p99, worst ten blocks |
|---|---|---|---|---|---|---|
| 350,000 | 2.5 GB | 32 GiB | 1 GB/s | 24 s | 594 ms | 7.1 s |
| 700,000 | 5 GB | 32 GiB | 1 GB/s | 36 s | 837 ms | 7.3 s |
| 1.4 million | 10 GB | 32 GiB | 1 GB/s | 72 s | 1,259 ms | 7.2 s |
| 1.4 million | 10 GB | 32 GiB | 250 MB/s, from H-1 | 90 s | 937 ms | 7.2 s |
| 1.4 million | 10 GB | 2.3 GiB | 1 GB/s | 72 s; 72 s | 1,170 ms; 938 ms | 7.3 s; 13.0 s, before H |

- **All these headers fit in memory.** Among 120 million that do not, calls cost more and the sweep gets less. That was not measured on whole validators.
- The conversion keeps each memo, so swept pages are [stored as patches](../../docs/internals/storage.md). One that changes every byte writes about ten times as much.
- With the faster disk, [the sweep's weight allowance](../../docs/concepts/migration.md#weight) is the limit, and not the machine.

### Payments

| Measure | 4f8d710 | Release 0.4.0 |
|---|---|---|
| Transfers a second on four 8-core machines, 20 million accounts, while migrating | 10,000 at a p99 of 8.1 s. About 13,500 at most | |
| The same on four 2-core machines, 10 million accounts, with no migration | 5,000 at a p99 of 8.5 s. 6,000 builds a backlog | |
| A block of standard traffic among the 60: the median validator; the slowest, in runs 1 and 2 | 640 ms; 900 and 1,140 ms | |
| Calls in a block among the 60 under overload, beside the slow machine of run 3 | About 16,000 | |
| The whole process's processor time for a call | 75 to 90 µs | 81 to 101 µs |
| After all are down for 60 s: the slowest payment; blocks with a p99 over 10 s | 81 to 93 s; 7 to 11 | 103 to 142 s; 11 to 28 |
| The worst block's finality p99 from a new chain's start, with one of four killed | 7.1 to 7.4 s | 7.2 to 11.1 s |

The first four rows are one run each. The last three are `scripts/bench traffic` with 10 million accounts and four validators on two cores each of one machine:
four runs of each build, in pairs on two machines.

### Other times

| Job | Result |
|---|---|
| State sync of 1.3 GiB from nine peers, over a round trip of 180 ms with a TCP window of 4 MiB (`scripts/benchmarks/state_sync.py`, three runs, alternately) | 101 to 108 MiB/s, where 0.4.0 has 35 to 38 |
| `rehearse` of the 20 million accounts on one 2-core machine | It took 434 s. It predicted 48 s, 84 s to plan with, and a peak disk of 4.1 GB, and warned of thin headroom. It cannot see the slowest validator |
