# The pace: how many sweep steps a block takes

## The problem

Weight does not bound time: a 1,200-fold spread was measured ([metering.md](metering.md)). A migration should still use most
of each block's budget, on every validator, with no tuning, from its first block, and when the data changes under the cursor.

## Options

| Option | First block | A step suddenly costs 20 times more | A slower validator |
|---|---|---|---|
| A fixed number of steps | Needs tuning | Over budget | Over budget unless tuned for it |
| Feedback from past blocks' totals | Slow start | Over budget once | Over budget once |
| The leader's deadline alone | Right on the leader | Right on the leader | Over budget |
| **Every node sweeps ahead, and reports what it measured** | Right | Right | Right, until the bound on liars takes over |

The first and the last were built and run, and the middle rows are reasoning. The sweep depends on the parent alone, so every validator has run this very
block's steps before the leader chooses. Its report is a measurement, and only transactions and the commit are predicted.

A report lists, for each step, how many transactions fit beside it. A bare step count would be wrong in a burst, since only the
leader knows how many transactions wait. It goes to three leaders and is at most 4 KiB.

The commit is predicted from bytes, not steps: a step of large items writes many times more than one of small items. A sweep may
write 8 MiB for each second of budget, plus four times what recent blocks wrote. That costs about one block: a run took 2 steps
at H, 10 at H+1 and 12 at H+2.

A node does one part of a block at a time, and starts the sweep only after the parent's commit. Run side by side, each part's
wall time would include the other's, and the budget is their sum.

## A fixed chunk

[experiments/pace-alternatives](../experiments/pace-alternatives) puts it in the real node. Four validators and the load shared
two cores, with 6 s blocks, 500 transfers a second and the same seed. The ledger has 200,000 accounts, and as many holds that are
20 times as slow for their gas. One run each, at 4403a39, for 34 blocks after H at most.

| Pace | The accounts took | Done by the end | Slowest block | Over budget | Finality p99: before, during |
|---|---|---|---|---|---|
| 30 steps, which suits the accounts | 2 blocks | All, in 54 s | 9,345 ms | 6 of 8 | 6.4, 10.0 s |
| 1 step, which suits the holds | Over 34 blocks | 39% | 371 ms | 0 | 6.3, 6.3 s |
| **Adaptive** | 2 blocks | 78% | 1,265 ms | 0 | 6.3, 6.3 s |

No number suits both halves of one ledger. The adaptive pace chose 27, 33 and then 1 by itself. The large chunk finishes first,
by breaking the promise.

## Sweeping after the proposal

The same patch lets only the leader sweep ahead. `scripts/stress steady`, one run each on one 8-core machine, at 4403a39:

| Sweep | Duration | Slowest block | Finality p99 during | Steps in H and H+1 |
|---|---|---|---|---|
| After the proposal | 48 s | 1,375 ms | 7.05 s | 1, 15 |
| **Ahead of it** | 48 s | 1,331 ms | 6.54 s | 11, 30 |

The last blocks before H had 6.4 to 6.5 s in both. So sweeping after costs each payment the sweep's time, 9% here, and sweeping
ahead costs about 1%. We had expected it to be slower too. It was not, on even data: it starts blind, but then predicts from a mean
step, where a measured sweep follows the unluckiest validator of each block. Its reports cannot see a change of data, which we did not run.

## How much to reserve

We replayed two recorded runs under five estimators ([experiments/pace-estimators](../experiments/pace-estimators)). The target is
1,500 ms of a 2,000 ms budget. "Pushed over" counts blocks that would have fitted without the sweep. Each trace is one run on a
very noisy machine, and the counts are small.

| Estimator | Two cores: sweep, p90 of the total | Eight cores: sweep | Pushed over, of 140 |
|---|---|---|---|
| Last sample | 510 ms, 1,615 ms | 238 ms | 4 |
| Median of 5 | 578 ms, 1,694 ms | 229 ms | 4 |
| Last, or second highest of 5 | 409 ms, 1,511 ms | 156 ms | 4 |
| **Peak that falls by a quarter of its excess each block** | 395 ms, 1,496 ms | 132 ms | 2 |
| Highest of 8 | 198 ms, 1,351 ms | 52 ms | 0 |

The falling peak landed on the target, and the first release used it. But one pause of 45 s held the sweep down for 15 blocks, so the
reserve is now the second highest of eight, or the last sample up to half as much again.

## Many unequal machines

We feared that the lowest of 60 noisy reports would always be too low, and modelled a leader that skips the lowest twentieth
(`crowd.py` in the same folder; machines differ twofold, 291 blocks).

| Validators | Lowest report: sweep, p99, overruns | 5th percentile |
|---|---|---|
| 60 | 234 ms, 1,465 ms, 0 | 301 ms, 1,615 ms, 5 |
| 1,000 | 158 ms, 1,314 ms, 1 | 254 ms, 1,541 ms, 38 |

A low report is mostly true, since the sweep in it was measured. So the leader still follows the lowest.

Then a run on 52 two-core machines sat at the floor all the same. They differed threefold, and the slowest spent the whole target on
transactions, while a quarter of every budget went unused. The fault was in each report: one target served both for comfort and for
safety. Now the sweep may take up to 40% wherever the block would stay within 97% at the worst recent costs, which are taken as
at least a third above the median. Full blocks, bursts and block H keep the old margin.

A replay of that run's logs promised 20 to 31 steps, and the slowest validator at 1,850 ms. The next run, on 60 such machines and
with cheaper transfers, took a median of 21. Its migrating blocks had a p99 of 1,600 ms, and the slowest took 1,881.
It also reached its traffic in the fourth loaded block.

That p99 misses the goal of 1.5 s, where the old rule gave 1,344 ms. We put the duration first, because operators can lower a ceiling and cannot raise the pace.

## Liars against slow machines

The starting design lets liars halve the steps at most. An honest machine half as fast then spends 1,440 ms plus the others' time
for transactions, and overruns once that passes 560 ms. The first release protected it fully, so one liar could hold the sweep at its
floor. No rule can tell the two apart. Liars now leave half the steps on a light chain and a quarter on a busy one.
In the model that takes a half-speed machine to 92% of its budget just short of a full block. A review by another model found 95% throughout
an overload, so a full block does not get the quarter. A liar that can make blocks full, by halving their transactions, can still hold the floor.

## Cold starts

After a restart of 56 validators the backlog took two minutes to clear. We blamed one line, which filled the window with the first
sample. That was one cause of four.

| Cause | Cure |
|---|---|
| A small block overstates a transaction's cost, by three times in one run | Samples count by the size of their block |
| Costs fall for many blocks as caches warm, so any high quantile lags. 52 validators took 15 blocks to reach their traffic | For six blocks, only the last one counts. Later, a block that used under half the budget may double |
| The door closed on a backlog that was about to clear | It stays open while blocks grow. Waiting longer in every case let accepted transactions expire |
| Cold reads are truly slow: about 110 µs a transaction on one core, against 30 | None in the pace |

With one core each, `scripts/stress restart` cleared its backlog in the ninth block at 0.1.0, and in the eighth after the first cure.
So there the disk is most of it. Trusting a cold block less would be faster, but it is the only evidence that a node has.

## Conversion on access

With Marrow's 120 µs an account, a block seemed to sweep for only half its budget. The other half was payments converting their own
accounts, which is useful work. But the same run showed a fault. Block H took a full sweep at the old code's prices, and then had no
weight or time for half its payments, so finality p99 reached 11.7 s. H now reserves two conversions a call, at the speed that its own
steps show. The old code's costs are then forgotten, and the weight kept for calls follows what they have weighed.

Block H was still short after that. Its leader began to build at the old code's speed, missed the slot and lost the view, and the next
leader had only part of the payments. It now begins earlier by one conversion a call. In one run each, H came 794 ms late, and then on time.

## Payments waited for the sweep's writes

Clients heard of a block only after its commit, which grows with the sweep: finality p99 rose by 7% in a migration.

| Option | Verdict |
|---|---|
| Cap the sweep's commit at 4% of the block time | Marrow's 900 GB would need 25 hours on a disk of 250 MB/s |
| Write the sweep's pages before the proposal | Needs a store that can discard them |
| **Answer once the block is synced to the history** | A restart already replays from there, so nothing new has to be durable |

Only the last was built. On `large-items`, finality p99 during the migration went from 7.10 s to 6.50 s, against 6.44 s before H.
Cheaper transfers arrived between those runs too.

## A clock that is ahead

Such a leader stamped a time that nobody would vote for, and its view timed out: 8.2 s. Going by the parent's stamp alone would let the
chain's time fall behind for good after each stall. So reports carry their sender's clock, and a leader goes by the median.

## What we got wrong

- **The leader was the slowest validator.** It checked forwarded transactions as they came, a few dozen at a time, on one
  thread. That took 470 to 820 ms a block, where the others checked the same block in one go in 60 to 480 ms. The sweep never left
  its floor. Saving them up for batches of 8,192 brought the leader to about 400 ms beside the others' 200.
- **One slow block cut the next blocks' transactions.** The limit followed a moving mean, so a stalled disk produced blocks of
  10,000 transfers while 20,000 waited, and then 429s. One stall among like blocks is now ignored.

## On an overloaded machine

These runs predate the later changes to the pace, the engine and the store. One run each of `stepwise demo` or `devnet`,
with four validators, 6 s blocks and the load generator on one AMD EPYC virtual machine.
**Other work kept its 32 cores at a load of 30 to 150**, so these are not the speeds of a quiet machine.

| Cores for all | Accounts | Transfers a second | Result |
|---|---|---|---|
| 8 | 5 million | 300 | 10 million items in 12 blocks; slowest block 1,448 ms |
| 2 | 1 million | 1,000 | 2 million items in 27 blocks; slowest block 1,698 ms |
| 8 | 2 million | 3,000 | 4 million items in 29 blocks; 3 heights over budget, slowest 3,478 ms |
| 8, and 2 | 1 million, and 300,000 | 3,000 | At a load near 150: many blocks over budget, and blocks of half the offered traffic or less |
| 8 | 1 million | 3,000 | A node killed for 60 s caught up at 4.5 times the chain's speed. Restarted at once at height 33, it was ready in 0.9 s |

## What remains

[upgrade-day.md](upgrade-day.md) has the later changes to the floor, the bound on slow reports and the margin, and runs on idle machines.

- When transactions alone take about 70% of the budget on any validator, the sweep stays near its floor.
- The policy cannot prevent a machine slowing threefold after the steps were timed. That run had 3 such heights in 40.
- With the host at five times its cores, the limit on transactions fell to a third of the offered traffic, and blocks still passed the
  budget.
- Discarded steps are run again for the next block, on a different parent. They were 0 to 200 ms a block in these runs, and 360 at most.
- Validators that share a machine all sweep at the same moment. Taking turns would speed up a local demo and nothing else, so we did not.
