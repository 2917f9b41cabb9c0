# The pace: how many calls and sweep steps a block takes

This is the controller of 0.1.0 to 0.4.0. [staged-pace.md](staged-pace.md) has the one that replaced it.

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

[experiments/pace-alternatives](../../experiments/pace-alternatives) puts it in the real node. Four validators and the load shared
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

We replayed two recorded runs under five estimators ([experiments/pace-estimators](../../experiments/pace-estimators)). The target is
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
safety. Version 0.2.0 let the sweep take up to 40% wherever the block would stay within 97% at the worst recent costs, which are taken as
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

We looked again for 0.3.0, and changed nothing. A higher bound comes straight out of an honest slow machine's budget: on four real validators, one at
under half speed took 2,087 ms for a block with twice its usual steps. Liars can only delay a migration.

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
weight or time for half its payments, so finality p99 reached 11.7 s. In 0.2.0, H reserved two conversions a call, at the speed that its own
steps showed. The old code's costs are then forgotten, and the weight kept for calls follows what they have weighed.

Block H was still short after that. Its leader began to build at the old code's speed, missed the slot and lost the view, and the next
leader had only part of the payments. Begun earlier by one conversion a call, H came on time where it had been 794 ms late, in one run each. It now begins half a budget early.

## When the cost of a call jumps

On 60 validators, block H of a fold passed the budget on 21 ([wide-area-faults.md](../runs/wide-area-faults.md#the-fourth-run)). Two conversions at the
sweep's speed say little about a call: the sweep reads in order, and a call at random. And the leader's deadline was 88% of its own budget,
which protects nobody slower. In the model, a fast leader whose calls were four times as dear as usual gave its slowest peer 5.4 s.

| Option | Verdict |
|---|---|
| Assume a fixed multiple at H | Too much for `marrow-v2`, and too little for some other module. It does nothing for heavy calls in other blocks |
| Every validator tries recent calls under the new code, and reports that | Up to a second of work in no block's total. A sample small enough overstates, and shows no commit |
| Build, measure, and build again if it was too dear | The slowest leaders would miss their slot |
| **The leader stops after the time that the slowest peer's room usually takes on its own machine** | Chosen. It needs no new message, so it works beside 0.2.0 |

Only the last was built. The reports already say how many calls the slowest can take, and the leader knows what so many usually cost it. The
clock reaches only the calls, and not the roots or the commit, so each node learns that share from the blocks that it follows. The engine
looked at the clock once in 4,096 calls, which let a block be twice too large. It now looks after each call past the first batch.

In an ordinary block the leader may use the whole margin, or its own noise would cut blocks. In H it may not, and H sweeps only the floor.
On 60 validators, H then held 10,300 calls and took 904 ms at most. That was too careful, since a fold's jump is largest in the part that the
clock sees, so the allowance went from 90% of the usual time to 100%. Under another leader H then held 6,500, in 796 ms: its first calls are its dearest.
That adds a few thousand calls to the backlog, once.

**The collapse to 4,862 calls after H was no over-correction.** The giant's steps had 35% of the budget, and 4,862 calls at the slowest machine's
cold cost fill the rest. One real fault was near it. Each node reported the calls that fit beside its own floor, while the leader took only the lowest
floor, so a node that was slow at calls and quick at steps kept time for steps that never came.

With a share of 35% the giant waited 10 blocks, which is the most that Marrow allows. With 40% it waited 7, or 8 with 19 validators killed, or 10 with power lost
on all just after H. Each is one run on 60 validators. So the share is 45%. The other calls get less in each of fewer blocks.

**The sweep stays at its floor in a backlog**, although it makes calls cheaper. In the run of `sixty.csv`, 12 steps would have displaced about 8,000 calls,
and converted 0.6% of the state. Converting is about a third of a call, so that saves each later block some 50 calls, and pays back after 160 blocks. The backlog lasted 41. This is
arithmetic, and we did not run it.

## One margin

0.2.0 had five shares of the budget for as many cases. But the steps are measured and only the calls and the commit are predicted, so one rule does: a block
must fit 95% if those take a third longer than usual. It must also fit 75% at the usual costs. We replayed 60 validators' logs to choose the third
([experiments/pace-shocks](../../experiments/pace-shocks)). Each cell gives the calls in a full block, and the slowest block on any validator.

| Rule | Before the fold, 10 blocks | In its backlog, 29 blocks |
|---|---|---|
| 0.2.0: 80% at the second highest cost | 29,800, 1,757 ms | 24,100, 1,657 ms |
| 1.2 | 30,300, 1,771 ms | 25,500, 1,727 ms |
| **1.33** | 27,900, 1,676 ms | 24,100, 1,667 ms |
| 1.4 | 26,700, 1,597 ms | 23,100, 1,602 ms |
| 1.5 | 25,200, 1,497 ms | 21,800, 1,502 ms |

We began with 1.4. But 20,000 calls arrive a block, so that drains a backlog a quarter more slowly, for 65 ms. The headroom comes from the sweep instead,
which nobody waits for. In the model of 60 noisy machines whose slowest spends half its budget on calls, the median block has 12 steps where it had 14, and
the slowest takes 1,660 ms where it took 1,778. With lighter traffic it has more steps than before: 29 against 24.

On 60 validators at 0791a1f, twelve blocks of `marrow-v2` had a median of 16 steps and took 1,546 ms at most. An earlier set of machines had 21 and 1,881 under
0.2.0. That projects to nearly 80 blocks for 40 million items, against 60, which is more than we meant to give up.

At first only the sweep stopped at 75%, so a full block with the giant's steps reached 81%. A slow validator that had just restarted, and had reported nothing,
took 1,911 ms for one. That limit now holds for every block, which costs the calls beside the giant's steps about a seventh.

These limits in the model's tests were loosened with the rule.

| Test | Was | Is | Why |
|---|---|---|---|
| Steps on a machine whose calls take 58% of the budget | 12 | 10 | The headroom above |
| Calls beside awaited steps | 30,000 | 23,400 | Those steps get more, and the block less |
| Such a block on a half-speed machine, only the first time | 81% | 90% | The others' floor is short while their disks are unproven, so the bound on liars gives it more calls |
| The first block after empty ones, on a fast machine | Over 18,000 calls | Over 16,200 | It now assumes a slow machine, and no longer depends on the sync's time |
| Growth of the second block after a restart | 3 times | 2.5 times | The first is larger, and a full block has a margin |

## Unsteady machines

Eight samples of an unsteady machine are often calm by chance. [`noise.py`](../../experiments/pace-shocks/noise.py) is a model, not a measurement: it draws
20,000 full blocks on ten machines. Each cell gives a block's calls, in the model's units, and the overruns in 1,000 blocks.

| The margin is | All calm | Three noisy | Noisy in spells |
|---|---|---|---|
| 1.33, as in 0.3.0 | 1,319, 0.5 | 1,091, 21.9 | 1,081, 12.3 |
| 1.5 | 1,170, 0 | 982, 4.0 | 966, 2.0 |
| Above the second highest surprise of 32 blocks | 1,276, 0.2 | 974, 4.7 | 977, 3.5 |
| Above the second highest cost of 32 blocks | 1,250, 0.1 | 973, 3.1 | 980, 1.9 |
| **1.33 to 1.55, by the mean change from block to block** | 1,307, 0.5 | 969, 3.7 | 1,051, 8.5 |

The node uses the last. It costs calm machines 1%, and does not take a cost that has fallen for a high one. But it is the weakest of the four against
spells, in which neighbouring blocks are alike. At its limit a full block holds 1.33 / 1.55 of the calls, which is 14% fewer.

## Validators that do not report

0.3.0 sized a block for those that had reported, so a slow one that was away could pass the budget as it replayed. Its last report is about other
data, but how it compared with its peers still holds. So a leader now gives it their present median, scaled by that.
[pace.md](../../docs/internals/pace.md) has the rule, and `pace/tests/silence.rs` the cases.

At first the comparison was always the median of four reports, also for a validator that was only a block late. But the one that has just slowed down is the one
that reports late. In the model, one that became 1.9 times slower took 2.3 s for two blocks that 0.3.0's rule kept at 1.9 s. A fresh report now counts alone if it is
lower, and they take 1.7 s. In full blocks it still overruns for as long as under 0.3.0's rule, since only committed blocks show what calls cost.

## Warming

After a power loss, 60 validators took 32 blocks to clear a short backlog. The median node was idle, but the slowest was not, so the estimates were right.

| Cause | Cure |
|---|---|
| The page cache is empty. A block touches some 20,000 of a million pages, so it fills over dozens of blocks | A node reads its state through, between blocks. That took 11 to 15 s for 4 GB |
| A sweep leaves entries out of the page cache, and a fold's calls read them | The same before each upgrade |
| First touches of memory cost those machines 3 ms a MB ([patches.md](patches.md)) | A node touches its heap at the start. We did not measure this apart from the first cure |
| An empty block's sync was taken for the cost of 200 calls | A block under a tenth of the budget counts as filled up with calls at an assumed cost |

We did not store the estimates. They describe warm caches, which is what a restart lacks.

One run each on 60 two-core validators, in thousands of calls, with 20 offered. The engine's fold got faster between them too.

| | Before (21078fa) | After (21e3605) |
|---|---|---|
| A new chain | 5, 16, 26 | 12, 22 |
| A power loss in a fold | 3, 4, 9, 10, 13, 14, then 11 to 14.5 for the ten blocks until we stopped | 6, 5, 7, 9, 12, 14, 18, 19.5, 21 |

In `marrow-v2`, at 0791a1f, a power loss was followed by blocks of 4, 6, 9, 14, 26 and 32 thousand. Its backlog cleared in 11 blocks, where 0.2.0's had taken 32.

The first block of the restart in a fold took 1,793 ms, so a node that is still warming now assumes three times the cost, where it assumed twice.

On one idle machine the gain is unclear. `run.py` ran commits dff2c34 and a5cc6de alternately, with 10 million accounts, 3,500 transfers a second, 2 cores a
validator and 4 s blocks. That traffic nearly fills the slow validator even when it is warm.

| Three runs each | Before | After |
|---|---|---|
| Calls in the ten blocks after the restart, in thousands | 105, 99, 116 | 121, 132, 97 |
| Slowest block, of a budget of 1,333 ms | 1,130, 1,250, 1,207 | 1,285, **1,454**, 1,132 |

**The overrun showed a gap in 0.3.0.** The slow validator was killed before it had committed a block, and ran it after the restart. So a block that was sized for
warm caches met cold ones, and took 1.5 times as long. Under 0.2.0 such a block took 1,920 ms where its like took 1,050. Warming first, as 0.4.0 does, can
keep a restarted network down for 11 to 15 s more. In the run with the fewest calls, a slow first commit held the next block to 1,868.

Blocks still grow by only a third each. A block's time is far from proportional to its calls: on the median validator 9,500 took 590 ms, and 23,000 took 950.
A model that knew this would save about two blocks, but it would be wrong for calls that are heavy by their gas. We left it.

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

[upgrade-day.md](../runs/upgrade-day.md) has the later changes to the floor, the bound on slow reports and the margin, and runs on idle machines.

- When transactions alone take about 70% of the budget on any validator, the sweep stays near its floor, and blocks hold no more of them.
- A fold on two cores still builds a backlog while its giant is converted, and drains it by only 2,000 to 5,000 calls a block. Payments then wait up to a minute.
- The policy cannot prevent a machine slowing threefold after the steps were timed. That run had 3 such heights in 40.
- With the host at five times its cores, the limit on transactions fell to a third of the offered traffic, and blocks still passed the
  budget.
- Discarded steps are run again for the next block, on a different parent. They were 0 to 200 ms a block in these runs, and 360 at most.
- Validators that share a machine all sweep at the same moment. Taking turns would speed up a local demo and nothing else, so we did not.
