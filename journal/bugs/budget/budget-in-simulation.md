# Seeds of the simulation passed the budget

Found by the simulation, in about one seed in 400.

**How it showed.** In a fold, a validator at half speed that no fault had hit spent up to 2.8 times its budget, nearly all in the sweep.

**Cause.** The bound on liars raised its report to a quarter of what the others stage in a slot, in every block. That assumes that it has had a whole slot to stage those very steps.
It has not while it works on large accounts or the census, when blocks follow each other closely, or while it replays. Unstaged, a quarter of a slot is 150% of its budget.
In three of seven failing seeds no piece had ended since the block before, and in the others the stager had been busy. Their reports were not traced one by one.
[Earlier cures](../../runs/bugs-found-by-simulation.md#a-slow-validator-in-a-fold) changed what the stager does first, and each left other ways to be short.

**Fix.** A leader raises a report only as far as a machine at half speed can sweep with nothing staged. So no block counts on staging that a validator has not reported.

**A first try failed.** It kept the quarter over many blocks: reports were raised to it again once the sweep was 32 blocks behind that pace. Seed 205523, with a liar and a long run of faults, then still took 347 ms of 333.
No such count can work. Liars that fall silent in turn look just like honest validators that are paused in turn, and those need small blocks for as long as it lasts. So the budget and a quarter of the pace cannot both be promised, and the budget wins.

**Cost.** Liars can slow a migration further than before. In the pace's model they leave 8 steps of 166 a block, where they left 41, and 2 in an overload, where they left 20. The cases' bounds were lowered to match.
`migration.held_by` names such a validator, and the operators can remove it. In return a machine that stages at a sixth of the others' speed takes 33% of its budget, where it took 441%.

**A second cause: one step.** A step weighs up to two, and some seeds make it 20 times as dear as usual. Unstaged, it can then take 87% of a half-speed machine's budget, beside a commit of 26%.

| Seed | Trace | Fix |
|---|---|---|
| 300163 | Block H of a fold took one step, 350 ms of 333. Every stager had spent the slot on the census and large accounts | A step that fills the floor, or was never timed, goes before those |
| 205523 | The same, 335 ms. That step was in a piece of four, which counted only once the next was written | It is a piece of its own, and is published at once |
| 400206 | A validator replayed a block of one step, 338 ms | None is possible: every block takes a step, and a node that was off has staged none. The judge counts these |

Such a step could also come unstaged on a validator that no fault has hit, after a demand or a repair. The judge does not excuse that.

**The judge.** `budget` excused everything from a fault until ten blocks after catching up. It now excuses only missed blocks of one step and [two kinds that cannot fit](short-pause-in-fold.md), and the summary counts those overruns.

**Tests.** `a_slow_validator_keeps_its_budget_in_a_fold` runs twelve known seeds, of which seven still failed just before the fix, and two new ones. `one_owed_step_counts_as_staged_after_the_first_piece` shows the second cause. Any change to a node shifts a seed, so the pace's cases pin the rule itself.

**Runs.** Of 500000..501000, the 472 seeds with the dearest steps were run. They timed 9,717 sweeps on spared validators and 28,980 after a fault, which the old judge skipped. Lost staging excused 624 overruns, and nothing else excused any.
Ten more known seeds keep the budget. Two seeds **still fail**, though any change to a node shifts them:

| Seed | Trace |
|---|---|
| 500340, `budget` | Block H of a plain migration took one step, 738 ms of 666, on a half-speed validator that a partition had left no time to stage it |
| 202046, `progress` | Two migrations with a repair, a liar and the dearest steps were not finished 300 s after healing. Most blocks took one step. How much of that is this fix's cost was not traced |

Both were traced later. 500340 is [one very dear step](dear-step.md), and passes now only because it has shifted.

202046 still fails. From healing to the limit, every block of its two migrations took one step. Its liar is behind or reports nothing that fits, so it looks like an honest validator at half speed with nothing staged.
Two of that seed's steps can take such a machine 87% of its budget at their usual weight, and a step may weigh two. So the pace allows one, and the 150 blocks of the limit are too few. The `pace` checker passes. No way was found to meet both `budget` and `progress` there, and the limit was left as it is.

Seed 1000037 fails in the same way, in a plain migration with a repair: its liar never catches up, and so never reports. It was the only failure in 1000000..1000600.
Such a seed passes or fails with any change to a node, so `known_issue_a_silent_liar_leaves_a_migration_of_very_dear_steps_two_a_block` shows the cause in the pace's model.

**Not traced.** On one build in the work on [outages](../pool/outage-in-fold.md), seed 206263 failed `budget`: a lagging validator took 345 ms of 333 for two unstaged steps. Unrelated changes then shifted the run, and the seed passes. Nothing was fixed for it.

Of 1,250 new seeds from 1100000 on, at `5b212a3`, three failed. In 1100806 and 1100866 a validator [waited for staging in a block that fitted](needless-wait-for-staging.md).

**Seed 1100788** fails `progress`, and was traced. A step takes a usual machine a sixth of the budget, and a commit a tenth. At healing, 176 steps of its first migration were left, and the whole fold.
For 33 blocks its liar said that it was replaying, and each took one step. Later it reported nothing staged in some blocks, and in the fold two honest validators at half speed often held the pace as low.

| Cure | Result |
|---|---|
| Size by the steps' real weight | Leaders do so already. They go by the very steps that they have adopted |
| Two steps in every other block | The budget is for each block. In the pace's model with this seed's costs, two steps take an absent validator at half speed 104% of it, and one 64% |
| Trust a validator less once it has been silent for long | An honest one that is away looks the same, and [replays those blocks](long-absence.md) |

So the checker's limit and [the pace](../../../docs/internals/pace.md) contradict each other. The pace promises one step a block here, and the budget allows no more. The limit is 300 s, or 150 blocks of this seed, for over 176 steps.
The limit was left as it is.

## A block stopped short of its floor

Of 300 new seeds, on builds before the work above was merged, one failed. In 1200303, block H of a fold took one step where the floor held two, which `pace` caught. That seed has since shifted.

**Cause.** Once a node had adopted a step, it stopped at the first unstaged one, even inside the floor. At H only the one owed step may be staged, so staging it made the block smaller than staging nothing.

**Fix.** It goes on while the floor wants a step, with the adopted ones counted at what they would have cost unstaged. Their own time would say nothing of the next one's.
If no piece of staging has been timed, it still stops there.

**Cost.** A node may sweep up to the floor's time of steps that its stager would soon have done, as it does with nothing staged.

**Tests.** `a_block_takes_its_floor_though_only_a_part_of_that_is_staged` needs no seed. It took one step of four before the fix. `a_cheap_adopted_step_draws_no_dear_unstaged_one_after_it` guards the budget.
The seed was not run again on its own build with the fix, and this was not shown on real processes.

**Seed 200516** had passed, and fails `progress` since other fixes shifted it. It has the dearest steps and a liar that never catches up, and 421 of its 450 blocks took one step, as in 202046.
It moved from the list that must pass to `known_issue_a_fold_of_very_dear_steps_ends_in_time_beside_a_silent_liar`. If a change shifts it again, it goes back.

A model that wrote none of the code found that test and the one of seed 300376 too loose: any stall, or any overrun, satisfied them. Each now accepts only its own kind.
A stalled run still skips the fold's comparison with the offline migration, and the demands that follow healing. Which commit moved either seed is not known.

## Since blocks are sized for those who are present

The stall beside a silent liar is fixed: [a silent validator counts for nothing](../../decisions/pace-for-those-present.md). Both of its tests pass with their limits.
