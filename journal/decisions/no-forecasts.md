# Blocks have fixed limits, and the cursor follows reports

## The problem

On 60 machines, 0.8.0's blocks sat at the pace's floor while the median validator was idle for two thirds of the time. Payments waited 101 s, and 127 block times still passed the budget.
Each validator forecast what would fit its budget, and a call took the slow host from 42 to 217 µs within one run. No forecast follows that. Three rounds of fixes had each added a clause, and `pace/` had 41 constants.

## What was built

A leader fills a block to `State::limits`, and stops early only at its fuse. The cursor goes to `min(quorum's report, max(lowest report, schedule))`. [The manual](../../docs/internals/pace.md) has the rules, and
[the old pace](../../experiments/pace-forecasts) is kept. The probe, the offers of calls, the estimates of cost, easing, credit, stretch and the doubt after a stall are gone.

| Choice | Options | Why |
|---|---|---|
| The schedule | A fixed weight a block; a part of the validators' rate | In the simulator a step costs from 1 to 20 times its weight, so any fixed line is above an honest slow machine in some runs, or lets a liar hold others for ever. A sixth of the measured rate follows a machine at a fifth of the speed. It should become fixed once an upgrade states its price |
| The ten blocks before the schedule | No steps; a trickle | With f validators away a liar is in every quorum, and the plain rule stops the sweep for good. A sixteenth of the rate is 3/16 of a budget unstaged, so a validator at half speed replays it within its budget |
| Adoption | Only a limit of weight; a part of the fuse too | Before protocol 6 a step of an index takes ten times as long to adopt as one of v2. So a validator adopts for a quarter of the budget at most, and reports what it has adopted. That is a measurement of the coming block, and no forecast |
| The measure of a report | Steps; positions | Calls lighten steps, so a count only estimates where staged work ends. From protocol 6 on a report names a position, and a block adopts up to it in one splice. Nothing is then adopted before the proposal, so [each validator caps the splice](convert-once.md#an-exact-reach). Older protocols keep steps, which 0.8.0 reports |
| Slack for those who are away | None; always; after 20 blocks of absence | See the wrong guesses |
| The messages | New ones; those of 0.8.0 | A report whose `floor` is the adopted steps means the same to a leader of 0.8.0, so a network can roll in mid-migration |
| Voters check the rule | Now, by what they have heard; with reports in blocks | A liar could tell the leader more than the voters, and so fail every honest proposal. It waits for reports in blocks |

## What it gains and costs

These are modelled machines. Equal ones stage 166 steps a slot.

| Case | Forecasts | Fixed limits and reports |
|---|---|---|
| No fault, after twelve blocks | 106 steps a block | 165 |
| One is away for eight blocks: the slowest block afterwards, in percent of the budget | 113 | 34 |
| Two of seven lie | 55 steps a block | 10, and 27 once the schedule has caught up |
| Two of seven are away, and one lies | 22 | 10 |
| In the simulator, one of four is cut off for seven blocks of a migration of nine | No cost while it is away, and it replays with waits | 13 blocks, and no wait passes the budget |

Nine known-issue tests of the simulator pass now: four of full blocks beside a slow validator, a validator at a fifth of the speed, a nearly full disk, a late block, a liar under a ceiling, and a short pause.

On real processes, two validators of 0.8.0 and two of this build migrated 5 million accounts under 1,500 transfers a second, with one core each. Each led one of the four blocks, which took 111 to 165 steps.
None overran, and the slowest payment took 7.5 s. That is one run.

## Wrong guesses

- **"No slack is needed."** A validator that has missed A blocks at full speed needs 1.15 to 1.3 A to replay them beside the new ones, and has A + 10. The model's absences of 40 blocks under full load missed that.
  So the sweep takes two thirds of its rate once somebody has been away for 20 blocks. Short migrations never get there.
- **"A stager without room should rest."** It then reported nothing, the schedule took steps anyway, and the block converted them in 971 ms of 666. The next block needs that disk in any case, so the scheduled steps are now staged whatever the reserve.
- **"A splice may go as far as the stager reaches."** That reach includes the deletion of runs, which nobody can stage, and a block took 759 ms of 666. A splice now ends before it.
  That was one case of a kind. In seed 4 of `way-back`, blocks converted up to 13 steps that the reach had covered, and took 749 and 1,007 ms. Stepping through a repair's retries did not cure it.
  Running the steps before the slot measures all such work, so positions and the splice stayed off until [a reach was exact](convert-once.md#an-exact-reach).
- **"A test of damage shows that no block waits."** Its blocks now count on all that the validator has reported, and the first after the damage takes 2,219 ms of 666. That is [lost staging](../bugs/budget/lost-staging.md).

## The least steps of the old pace

The model's cases once demanded up to 31 steps that cannot be staged, and 55 staged ones beside liars. Neither can return under these rules.
Those 31 steps took three quarters of the budget on the machines that were present, where a full block may now take the minimum machine half. And 55 is a third of the common rate, which outruns an honest validator at a fifth of the speed: nobody can tell it from a liar.
