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

Only the last was built, so the table is reasoning. The sweep depends on the parent alone, so every validator has run this very
block's steps before the leader chooses. Its report is a measurement, and only transactions and the commit are predicted.

A report lists, for each step, how many transactions fit beside it. A bare step count would be wrong in a burst, since only the
leader knows how many transactions wait. It goes to three leaders and is at most 4 KiB.

The commit is predicted from bytes, not steps: a step of large items writes many times more than one of small items. A sweep may
write 8 MiB for each second of budget, plus four times what recent blocks wrote. That costs about one block: a run took 2 steps
at H, 10 at H+1 and 12 at H+2.

A node does one part of a block at a time, and starts the sweep only after the parent's commit. Run side by side, each part's
wall time would include the other's, and the budget is their sum.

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

The falling peak lands on the target. The median would sweep half as much again, and miss more often. The highest of 8 halves the speed.

## What we got wrong

- **The leader was the slowest validator.** It checked forwarded transactions as they came, a few dozen at a time, on one
  thread. That took 470 to 820 ms a block, where the others checked the same block in one go in 60 to 480 ms. The sweep never left
  its floor. Saving them up for batches of 8,192 brought the leader to about 400 ms beside the others' 200.
- **One slow block cut the next blocks' transactions.** The limit followed a moving mean, so a stalled disk produced blocks of
  10,000 transfers while 20,000 waited, and then 429s. It now follows the median of five. The sweep's reserve still follows the peak.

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

- When transactions alone take over half the budget on a noisy machine, the sweep stays at its floor. In the eight-core
  trace it did so for 21 blocks in a row. Cheaper transactions are the cure.
- The policy cannot prevent a machine slowing threefold after the steps were timed. That run had 3 such heights in 40.
- With the host at five times its cores, the limit on transactions fell to a third of the offered traffic, and blocks still passed the
  budget.
- Discarded steps are run again for the next block, on a different parent. They were 0 to 200 ms a block in these runs, and 360 at most.
- Validators that share a machine all sweep at the same moment. Taking turns would speed up a local demo and nothing else, so we did not.
- A fixed chunk, and sweeping after the proposal, have not been run against this design.
