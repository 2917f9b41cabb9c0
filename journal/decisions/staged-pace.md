# The pace over staging

[pace.md](pace.md) is the history of the controller that this one replaced. [docs/pace.md](../../docs/internals/pace.md) has today's rules.

## The problem

0.4.0 gave the sweep what the slowest validator had left of 75% of its budget. On 60 uneven machines that was often nothing, while all were three quarters idle.
Its controller had 30 constants. Staging moves conversion into the idle time, so the pace has to follow what is staged, and no longer what fits.

## What a report says

| Option | Verdict |
|---|---|
| A staged position and a predicted cost of adopting | Smaller. But adopting costs from 1 to 4 ms a step, with the data and the traffic |
| **Adopt ahead of the proposal, and report the measured steps** | Chosen. It is 0.4.0's report, so both releases read each other's. A lapse after a restart, a repair or damage needs no code, since a report is for one block |

At first a node adopted twice a slot, the first time right after the commit. That redid the parent's changes inside the budget, and the stager then did them again.
A step took 3.3 ms on quiet machines. Adopting once, after the stager has caught up, took about 1 ms on a busy one.

The commit also grows, by about 2 ms for each adopted step of headers and by nothing for entries. Charged to the calls, that would have cut payments
on the slowest machine to make room for the sweep. So a step counts as 128 calls of the commit.

## The slowest validator, or a quorum

Both were built ([experiments/pace-quorum](../../experiments/pace-quorum)). Four validators, of which one runs at half speed:

| The leader follows | Model: steps a block, and the slowest's part of its budget | Two-core machines: H to F, and the slowest block |
|---|---|---|
| Four even validators, for comparison | 166, about a third | 42 s, 1,355 ms |
| **The slowest, within a bound** | 71, 50% | 66 s, 1,843 ms |
| A quorum | 166, 534% | Not run on four. [On 60](../runs/sixty-validators.md#with-staging): 54 s against 360, and 12,221 ms |

The machines had 10 million accounts and 3,000 transfers a second, one run each, and the slow one was stopped for 10 ms in every 20.
Following a quorum is as fast as even machines, and the laggard never recovers: it sweeps in its blocks, and so has no time left to stage.

Fetching converted subtrees for laggards was not built. A validator that takes its state from others no longer checks the migration.

**The bound on liars must go by rate.** Fast validators pile up staged steps while they wait for a slow one. A bound on that pile rises until the chain
follows the fast ones after all. So each also reports what it stages in a slot, timed on the steps nearest the cursor.

**It is a quarter, and not a half.** A machine at half speed also takes twice as long over calls and clients, and stages in what is left. In the model it stages
71 steps a slot where the others stage 166. In a full block it has still less, so the bound is an eighth there.

**An oversized chunk is never refused.** The first vote is on erasure-coded shards, before anyone has the header, and later verdicts must not differ. A lying leader
can so force the whole allowance, unstaged, once in each of its turns.

## Priority

| Option | Verdict |
|---|---|
| Idle priority | It takes nothing from blocks. But a flood of reads or another process takes nearly everything from it, and past a fourfold slowdown the validator overruns |
| **The API's priority, stopping while a block runs** | Chosen. It leaves unused what a block does not use of the cores |

Only the second was built, and neither was measured under a flood.

## After a fault

A block that was sized before a power loss meets validators that have lost what they staged. So from a start or an absence until ten blocks after it has caught up, a node
stages a block's steps before it runs it, and reports that wait apart as `recovery_ms`. In any other block, unstaged steps are swept inside the budget.
At first any three block times without a commit began that allowance. A review by another model found that this excused healthy validators after a stall of the chain, and a slow one for ever.
A node that is replaying says so, and the pace drops to its bound. Otherwise the slowest validator, which set the pace, could never catch up.

## A smaller controller

It has 20 named constants. One estimate, the second highest cost of 12 blocks, and one target replace three quantiles, a measure of swing and three shares of the budget.
A silent validator is compared with the leader alone, where 0.4.0 compared it with the median of the same peers. The old tests became scripts, with these changes:

| Case | Was | Is | Why |
|---|---|---|---|
| Liars on a light chain leave | Half the steps | A quarter | The bound above |
| Block H, whatever calls cost under the new code | Under 90% of the budget | Under 95% | The next section. The model has no noise, so dear new code and a slow moment together can overrun |
| A cold network's first block | Over 4,096 calls, by a fixed assumption | Over 3,900 in the same case, by the probe | It is measured now |
| The second block after a restart | 2.5 times the first | No bound | The first is no longer small |
| A half-speed validator's first full block of awaited steps | Under 90% | Under 91% | The others fill 75% with calls, where they filled about 70% |

The probe first gave way to the first block of any size. After an outage that block is small and mostly fixed costs, and blocks then held 1,537, 7,621, 12,289 and 26,842 calls
with 200,000 waiting. A block under a quarter of the budget now counts as filled up at the probe's cost.

## Payments that waited at H

The first run on 60 two-core validators took 78 s, with no block over budget. The second took 102 s, and its worst finality p99 was 11.2 s. Block H held 12,289 of 19,800 calls,
although the slowest validator used half its budget.

| Cause | Cure |
|---|---|
| The leader's deadline had no margin at H, and that leader had a slow moment | It stops where the slowest would reach its budget, and not its target |
| The slowest had room for only about a fifth more than the traffic, and H's small block overstated a call | Up to an eighth more calls than fit are taken, if that leaves none waiting |
| H took one step, since opening the draft was taken for a step's cost | Opening is timed apart, and an adopted first step predicts nothing |

The eighth is no riskier than a backlog, in which every block is as large as the most hopeful estimate allows.

## One slow commit at H

At 15,000 transfers a second, block H's commit once took 974 ms where others took 180, on four validators that shared a disk. New code made the pace forget all earlier costs, so
the next two blocks held 68,000 calls where 150,000 fitted. The disk is the same under new code, so the commit's costs are now kept. Only a script shows that change alone.

A floor of 10 to 15% was proposed for folds, where each step makes later calls cheaper. It was not built: with cheaper calls, the fold on 60 machines left its floor after two blocks.

## What remains

- Where calls alone fill 75% of the slowest validator's budget, the sweep sits at its floor, and blocks may hold less than the traffic. We did not raise the target,
  since a full block there took 2,002 ms as it was.
- Under lasting overload on noisy hosts, a machine's time can double from one block to the next. A few blocks in a hundred then passed the budget.
- A machine that takes under half the calls of the others, or stages under a quarter as fast, passes its budget by design. One of 60 did so in a fold, in seven blocks of 23.
