# A block carries what every validator has saved

**The problem.** On 60 machines with everything staged, v2 took 18 to 66 s from H to F, the fold 108 to 162 s and `marrow-v4` 150 to 282 s. The machines were idle for half of that or more, and nearly all overruns were replays.
A validator reported only the work that was level. If it crashed, that report held everybody at a trickle for ten blocks. After those it counted for nothing, and blocks carried what it could not replay.

**The limit** is three blocks, since [one rewrites a third at most](bound-on-rewritten-bytes.md). A fold needs more for its giant, which nobody can convert before H - 1.

## Why the fold and v4 took minutes

These are from the fold on 60 machines before this change. Its steps were `10 55 27 16 10 4 10 225 158 17 19 225 160 125 130 126 234 130`.

| Wait | What it cost | Now |
|---|---|---|
| The giant's 92 steps | Three blocks | Work, not coordination. Beside an absent validator it gets half the budget in each block |
| The low reports of two that had crashed | Four blocks | Gone |
| One host had levelled nothing when it reported | Two blocks. A piece of levelling took over a second, and only whole pieces count | Pieces are a quarter as large from H - 1 on, and a report counts a sixth of a slot's levelling, not a twelfth. Not timed by itself |
| Reports stop at [cold stretches](staging-beyond-the-cache.md) | Free blocks took 125 to 234 steps of 1,680, and 144 of 2,200 for v4 | Not changed. The heap had taken the page cache |
| The allowance of weight, and registers' cells | Nothing. The engine alone takes v4 in 660, 651 and 864 steps, with its index in the last | |
| Deletions | Nothing, since these upgrades retire no register | |
| A replay of H - 2 waited until all was level | 7 to 9 s on all 15 | It waits for what the last block left of three quarters of the budget, and a quarter at least |

**A third gave three blocks, never four,** for all three upgrades of 20 million accounts (`upgrade_blocks`, one run). A chunk ends after the unit that spends its bytes, and these ledgers grow. So the bound stays.
Two blocks would need over half of the ledger as free disk. The first would then hold all headers, and a replay would have to level them all at once.

## The rule

[The pace's page](../../docs/internals/pace.md) has it. Validators say what they have saved, from the upload on. One that is absent counts with that, as far as a block can level it, and beyond that with a few *spare* steps.

| Question | Chosen | Not chosen |
|---|---|---|
| What is saved, in a fold? | Two positions: with the turns of large accounts, and without. A leader's chunk can be bounded in its turns | One position. It would stop at the giant, so that nothing saved before H would ever count |
| What does the minimum machine convert? | The measured common rate, or the absent validator's own if that is lower, and never under the trickle | The weights. Steps that cost many times their weight would overrun |
| How much levelling does a chunk need? | Its part of the keys, times the calls since the validator last reported or since H - 1, at the median's measured speed | The absent validator's own speed, which one liar or one noisy measurement would set |
| How long may that take? | Three quarters of the budget | Half, which by arithmetic takes the fold from 12 blocks to over 20. No bound, which takes 7, and overruns in the last three on every absent validator |
| Are the saved and the spare steps added? | No, a block takes the larger. Turns beside saved work get a quarter of the spare steps | Both, which could take the whole budget before the calls |
| What about liars? | The schedule and the trickle stay. A silent validator caps the schedule at its spare steps | |

The options that were not chosen were not built. The rule replaces the ten blocks for which a report stood, the easing after twenty, and the exception for a validator far behind H.

## What it costs

In the model, with 6 s slots. Steps are for each block.

| Case | Before | Now |
|---|---|---|
| One of seven is dead with nothing saved, for over 20 blocks, and calls take half the block | 26 | 2 |
| Two are away as a migration begins, with nothing saved | 158 to 164 | 11 to 12 |
| One at half speed is away with nothing saved | 11 to 333 | 11 |
| Payments wait for unstaged steps while one is away | 158 to 310 | 28 |
| One is away for eight blocks | 10 | 10 to 16 |

So **a validator that was away for the whole notice makes a migration six to sixteen times as long,** until it returns or is removed. Each validator also sends every other one about 100 bytes a block while an upgrade is pending.

On real processes, with `bad_day.py local --validators 4 --accounts 4000000`: 2 s blocks, 3,000 transfers a second, twelve shared cores. One validator is away from H - 3 until F, and one runs at half speed. Each row is one run, from before the small pieces. No payment was lost and no answer wrong, and `verify` was left out.

| Upgrade | Steps from H to F | Overruns from H - 2 to F, of a budget of 666 ms |
|---|---|---|
| v2 | 66 72 90 | One replay of H - 1, with 769 ms |
| The fold | 4 17 96 113 107 | Two replays, with 754 and 877 ms |
| v2 with nothing converted before H | 23 blocks of 3 to 14 | None. The slowest replay took 344 ms |

The half-speed leader took half as many steps as the others, since no rate counts above a leader's own. By that pace the bad day with nothing converted takes about 38 blocks, or 230 s. That is a projection.
**The old pace has no figure on these cases.** Its one run shared the machine with the whole test suite, and its blocks overran before H.

## On 60 machines

One run before and one after, with the landing's other changes too, so no gain here is this rule's alone.

| Upgrade | Before | After | Its steps |
|---|---|---|---|
| v2 | 4 blocks | 3 | 334 362 452 |
| The fold | 18 blocks | **15, or 90 s,** with 52 overruns from H to F | 14 31 31 31 237 371 299 179 110 29 90 83 14 129 45 |

**The fold misses both its 60 s and the budget.** The giant took four blocks. The chunks then shrank as the levelling bound demands, and still most of the absent validators took 2 to 3 s for the three after the first, and many for the last two. So the bound is too loose for the budget, and already too tight for the pace. Only cheaper levelling inside a replayed block can meet both.

## Wrong guesses

- I expected the saved reach to cost nothing once all was staged. That holds for v2. In a fold the giant's blocks pass while the absent validators' work falls behind, and levelling it in a block costs about a second for each block of lag. The thirds after the giant would take 2 to 3 s each.
- I had a waiting block's stager publish before it levelled. That spent a piece on nothing at every height, and a test of the engine failed. Small pieces do the same job.

## What stands in the way

- **The bound does not know how far saved work lagged when its validator left.** It assumes that a replay levels all before H. Cold stretches lag by up to 32 blocks, and the wait before H is now capped, so such replays can still overrun. Counting that lag would put a fold at the spare steps.
- **Three quarters of the budget beside the calls is no guarantee.** On 60 machines a block levelled about as fast as the stager, and only on twelve cores was it clearly faster.
- It counts one changed header for each call, as in the standard traffic. Transfers between accounts that are all different change two.
- Only validators that were running have heard what an absent one saved. A restarted leader's block takes the spare steps.
- A stager that has to stage one large account for a replayed chunk levels too, and the block waits for that.
