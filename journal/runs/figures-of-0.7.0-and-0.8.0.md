# The figures of 0.7.0 and 0.8.0

This was the performance page until 0.9.0. A few rows are of builds between 0.8.0 and 0.9.0.

**0.8.0 has been measured only on one machine. Every figure that does not name it is of 0.7.0, or of the build before that release whose commit it gives.** [The journal](runs-from-0.5-to-0.7.md) has earlier releases.

## Method

Unless a row says otherwise, a run has default settings, 6 s blocks with a budget of 2 s, and four validators with two cores each. It has 10 million accounts of the generated `standin` data, and [standard traffic](../../docs/operate/data.md#standard-traffic) of 3,000 transfers a second.
Every answer was checked, none was wrong or lost, and no block exceeded its budget. "Unchecked" marks a run whose answers were not checked.

*H to F* is the length of a migration. *Finality* is the time from a payment's scheduled send until it is final, including retries. *The fold* is the upgrade to `marrow-v3`, which restructures whole accounts.

The machines are AMD EPYC virtual machines on shared hosts, whose speeds differ by up to a factor of two. Small networks shared one 32-core machine with other benchmarks. The scripts are in `scripts/benchmarks/`, and `scripts/bench` runs a short selection on one machine.

## Release 0.8.0

These are three runs each, at `f3edb2fa` unless a row says otherwise, on an idle 32-core machine that up to three networks shared. [The changelog](../../CHANGELOG.md#what-080-costs) compares them with 0.7.0. Validators with more cores were not timed.

| Run | Result | Peak memory |
|---|---|---|
| `capacity.py --accounts 5000000 --rate 9000` | **7,600 to 8,500** transfers a second carried, so a backlog grew | 2.2 GiB |
| The same with `--rate 13000` | **7,600 to 7,700** carried. A full block took a voter 0.8 to 0.9 s | 2.5 to 2.7 GiB |
| `outage.py`: all validators are down for 60 s | The slowest payment took 79 to 82 s, and none expired | 2.0 to 2.3 GB |
| `migration.py none` and `down`, with seven validators and 5 million accounts, at `fde68af1` | H to F took 12 s, and finality p99 was 6.9 to 7.4 s. The slowest block took 997 ms, apart from waits in catching up | |

## The bad day

`bad_day.py` ran 60 validators of 0.7.0 on a machine each, in [four regions](../../docs/reference/wide-area.md#method), with 20 million accounts. Packets have 1,500 bytes, links carry 750 Mbit/s, and disks 125 MiB/s and 3,000 operations a second.
One region of 15 validators is down for the whole migration. Two more crash at H and restart 30 s later, and a host of median speed is stopped for half of the time.

| Upgrade | Commit | H to F | Finality p99: all; worst ten blocks; the largest account there | Slowest block | The region votes again after |
|---|---|---|---|---|---|
| To `marrow-v2` | `ce8c239` | **84 s** | 7.6; 7.7; 7.7 s | **2,831 ms** | 39 to 74 s |
| | `ce8c239` | **60 s** | 7.7; 7.7; 7.7 s | **2,486 ms** | 31 to 76 s |
| | `ec82e77` | **54 s** | 7.7; 7.7; 7.7 s | 1,426 ms | 41 to 81 s |
| | `ec82e77` | **84 s** | 7.8; 8.0; 8.0 s | 1,623 ms, and **2,555 ms** after F | 42 to 82 s, in a payday |
| The same, provisional | `ce8c239` | 60 s | 7.7; 7.7; 7.7 s | 1,597 ms | 34 to 80 s |
| The fold | `ce8c239` | 174 s | 22.8; 25.2; 31.1 s | 1,722 ms | 60 to 122 s |
| To `marrow-v4`, with an index | `ce8c239` | 414 s | 7.9; 8.1; 8.1 s | **2,069 ms** | 106 to 237 s |

Each row is one run, and `verify` passed for each. **Blocks exceeded the budget in four of them:** on returning validators that replayed the upgrade to `marrow-v2`, on the slow host while it built the index, and in the payday. See [the known issues](../../docs/known-issues.md).

In the *payday*, traffic doubled for two minutes as the region returned. Blocks held 23,000 to 33,000 of 40,000 calls, payments waited up to 123 s, and **one block took 2,555 ms.**
None expired or stayed out, but the usual traffic stopped with the surge, so the backlog drained faster than on a real day.

**These machines cannot carry this traffic with 1 s blocks,** even with no fault, at least while an upgrade is provisional. Blocks held about 2,000 of 3,300 calls, finality p99 was 50 s, 7% of the run's payments never ran, and 12 blocks exceeded their budget.

## While validators are away

`migration.py CASE` ran seven validators three times for each row, at `fb5e963`.

| Case | Upgrade | H to F | Finality p99 |
|---|---|---|---|
| `none`: no fault | To v2 | 18 to 30 s | 7.1 to 8.1 s |
| | The fold | 24 to 36 s | 7.6 to 8.6 s |
| `down`: two are down | To v2 | 18 to 24 s | 7.3 to 7.5 s |
| | The fold | 24 to 30 s | 7.5 to 8.2 s |
| `churn`: two at a time restart, stall or lose their disks | To v2 | 24 to 44 s | 8.5 to 14.8 s |
| | The fold | 49 to 66 s | 9.0 to 17.9 s |

With no fault, `rehearse` predicted 12 s for v2 and 24 s for the fold. For the case `bad` it predicted 24 and 48 s, and one live run took 30 and 48 s.

## Many validators

`crowd.py` ran 1,000 validators once, shortly before 0.7.0, with 20 million accounts and 1,500 transfers a second. Five shared each of 200 six-core machines in [four regions](../../docs/reference/wide-area.md#method), with packets of up to 60,000 bytes.
**They did not quite carry that traffic, and some exceeded the budget.** [The journal](thousand-validators-again.md) says why, and [scale.md](../../docs/reference/scale.md) what such a network needs.

| Measure | Result |
|---|---|
| Answers, from the 91 validators that had clients | None of 910,232 transactions and 273,097 reads was lost or wrong |
| State | All 1,000 had the same root at each height, and `verify` passed |
| H to F | 404 s |
| Traffic carried in the migration | **About 1,400 transfers a second,** so a backlog grew, and finality p99 was **152 s** |
| Time on a block | The median was 676 ms. **13 of 108,000 times exceeded the budget,** by up to 445 ms |
| 100 validators killed at H, for 30 s | All voted within 54 s of their restart |
| Then a region of 250 cut off for a minute | All voted within 39 s of the repair. One block came 2 s late |

The next table gives the median validator's costs. The first three rows are from `peers.py`, with 20,000 accounts on one machine, and `scripts/growth.py` measures the same on any network.

| Validators | Transfers a second | Peak memory | Processor time a block | Sent a block |
|---|---|---|---|---|
| 60 | 50 | 152 MiB | 163 ms | 0.3 MB |
| 250 | 50 | 166 MiB | 266 ms | 0.5 MB |
| 500 | 50 | 223 MiB | 348 ms | 0.8 MB |
| 1,000 | 1,500 | 914 MiB | 1,250 ms | 7.3 MB |
| 1,000, in the migration's first five blocks | 1,300 | 1,625 MiB | 3,720 ms | 6.0 MB |

## The whole job

`whole_job.py` ran once, shortly before 0.7.0, on 120 million accounts, which take 17 GB, with an 8-core machine for each validator.

| Step | Time | Extra disk, as a share of the state |
|---|---|---|
| `snapshot save` | 93 s | 1 |
| `rehearse` | 19 min | 0.34 |
| H to F, with one validator away and one slow | 246 s | At most 0.38 |
| That validator's return with an empty disk | 99 s | |
| `verify` | 11 min | 0.21 |

No payment was lost or wrong, but **the run failed its check of the budget.** The slow validator exceeded it three times before H, and the resulting backlog delayed payments by up to 127 s.

Marrow's 900 GB has not been run. **Its migration is projected at 1.4 hours on 8 cores,** with a quarter of the validators away, from one run on 9.35 GB that took 54 s. That run had a fast disk, a state that could fit in memory, and a conversion that keeps each memo.
From runs whose state exceeded their memory, `snapshot save` is projected at an hour on a disk of 300 MB/s, `rehearse` at 4 to 9 hours, and `verify` at 6.5 hours. Those two have since become faster, and `sizes.py` measures and projects them on your machine.

## Payments

These are single runs of `capacity.py` on a build before 0.9.0, on a busy machine. [The journal](../decisions/cost-of-the-door.md#with-envelopes) says what limits them.

| Run | Result |
|---|---|
| `--envelopes --capacity 40000 --rate 18000` | Carried, with a finality p99 of at most 8.7 s, in 3.4 GiB |
| The same with 22,000 and 30,000 | 20,000 and 22,000 carried, so a backlog grew |
| `--rate 3000 --capacity 18000 --salaries 1000000` | One member's file was paid in 56 s. The others' p99 was at most 8.9 s |

The next table is of 0.7.0. `capacity.py` ran the rows with 12,000 and 16,000 at `ce8c239`, on processors without AVX-512. The others are from earlier builds of 0.7.0.
0.8.0 leaves a wider margin, so it [carries less](#release-080) wherever a row carried over 7,000 a second.

| Validators | Transfers offered a second | Result |
|---|---|---|
| Two cores | **9,000** | Carried, with a finality p99 of at most 7.5 s, in 1.9 GiB of memory |
| Two cores, three runs | 12,000 | At the limit: 11,800 to 12,500 carried, in 2.9 GiB. In two runs the backlog from the start stayed, and payments waited over a minute |
| Two cores, two runs | 16,000 | A growing backlog, with 72,000 to 79,000 calls a block. Unchecked |
| Two cores, one validator at half speed | 8,000 | A growing backlog, with 45,000 calls a block. Unchecked |
| Eight cores, while migrating | 45,000 | About **21,000** carried, in 6.6 GiB. Unchecked |

## Short blocks

`short_blocks.py` ran at `fef68f2`, with files in memory and 4 ms for each fsync.

| Block time | H to F | Finality p99 | Slowest block | Fsyncs a block |
|---|---|---|---|---|
| 6 s | 18 s | 7.3 s | 794 ms | 48 |
| 500 ms, two runs | 20 to 24 s | 0.7 s | 152 ms | 22 |
| 250 ms. **Failed:** the traffic did not fit, and payments expired | Unfinished | 12.5 s | 86 ms, over the budget | 14 |

## Reads

`reads.py` queried a one-core validator over 32 local connections, with no payments or TLS. These are medians of three runs at `d6cb4ba`.

| Read | Bytes | Reads a second |
|---|---|---|
| Plain | 404 | 16,000 |
| With a full [proof](../../docs/integrate/proofs.md#format-and-size) | 184,000 | 2,050 |
| With a compact proof | 8,500 | 5,400 |
| With one validator's signature | 1,900 | 9,000 |

## The cost of an item

The slowest validator's time to convert an item sets a migration's speed. `item_cost.py` measures it, and its `--own` adds your module. These are medians of three runs at `c2547d5`, in µs of one core.

| Upgrade | `standin` data | `marrow` data, with long memos |
|---|---|---|
| To `marrow-v2` | 0.63 | 2.25 |
| The fold | 1.36 | 5.64 |

## Other times

| What | Result | Method |
|---|---|---|
| The validators' trial of every item | 78 to 90 s, with no change in finality | `trial.py`, three runs, `c2547d5` |
| What a provisional upgrade adds to a conversion, and to a call | 21% and 3%, or with `marrow` data 5 to 15% and 7 to 24% | `provisional.py`: one small run at `0a458e9`, and three on `marrow` at `ce8c239` |
| H to F for 20 million accounts, while building an index and a sum | 114 s, against 30 s without them. **One block took 2,569 ms, over the budget** | `registers.py live`, two runs, `d6cb4ba` |
| What that index and a guard on that sum add to a call | 22 to 28% | `registers.py engine`, three runs |
| `migrate` on two cores, before it compared the records | 21 s | One run, `26e7202` |
| The slowest payment after all validators were down for 60 s | 77 to 79 s, also during the fold. No payment expired | `outage.py`, three runs of each, 3 million accounts, `4a8cfe7` |
| Reading the feed | 224,000 to 312,000 calls a second | `feed.py`, a million accounts, three runs, `d6cb4ba` |
| Indexing a block for statements, at 10,000 transfers a second | 1.3 to 1.8 s | The same |
| The index alone on two cores, up to 100 million postings | 111,000 to 138,000 transfers a second | The example `statement_speed`, one run, `95a7924` |
| A page of a statement among those, with the index in memory | A p99 of 21 ms for 100 calls, and 104 ms for 1,000 | The same |
| The feed in Python, and the PostgreSQL mirror | 37,000 and 10,000 calls a second | `features.py`, 3 million accounts, one run, `95a7924` |
| The calls that a filter passes over, by account and by owner | 1.4 million and 120,000 to 140,000 a second | The same |
| History stored for a transfer | 133 bytes | The example `history_bytes` |
| The same for a call in envelopes of five, and for a row of a salary run | 64 bytes, and 18 | The files of a devnet, one run each |
| A two-core follower with statements, the archive and a reader of its feed, at 15,000 transfers a second in envelopes | It indexes each block within 2.5 to 6.1 s of its stamp, and uses under half of its cores | `feed.py`, two runs of two minutes, 2 million accounts |
| State sync from nine peers 180 ms away | 287 to 378 MiB/s, or 101 on a disk of 125 MiB/s | `state_sync.py`, 3.7 GiB, `d6cb4ba` |
| What a remote witness adds to finality | 55 ms if it is 20 ms away, and 200 ms at 70 ms | An idle devnet |
| The store alone, for a block of traffic that also sweeps 800,000 items | 384 ms and 88 MB written, or 202 ms and 7 MB with no sweep | The example `blocks`, 20 million accounts |

## Consensus under faults

These are in simulated time, from `cargo test --release -p stepwise-consensus --test network -- --show-output`.

| Event | Delay |
|---|---|
| A leader is killed as its turn begins | Under 0.1 s |
| A leader freezes | 1.0 to 2.5 s |
| A partition with no quorum heals | About 1 s |
| A validator that the quorum needs restarts at once | 6.3 to 7.8 s |
| All restart after a power loss, with remote witnesses | 0.5 to 2.4 s |
