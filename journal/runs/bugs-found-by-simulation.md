# Bugs found by simulation

[The simulation](../../docs/internals/simulation.md) runs whole clusters from a seed. A seed replays only on its own commit, so a
bug should also have a test that sets it up on purpose.

## Found

| Seed | Symptom | Cause | Fix and test |
|---|---|---|---|
| 38, 519, 889 and 890 of the first 1,000, at b7c2595 | The chain stops for good. A validator that has no state waits for an offer one block above the tip | It restarted a few blocks behind. While it asked peers for them, consensus delivered them. The peers' answer, "pruned", came later, and it gave up a current state to sync a newer one. The chain needed its vote to make one | It gives up its state only if it still lacks that block, checked under the commit's lock. `sim/tests/nodes/races.rs` |
| 12, before b7c2595 | One seed gave two different runs | tokio's `watch` wakes its receivers in an order drawn from an unseeded generator, and the scheduler's choices follow from that order | The simulator collects the wakes that a task causes, and passes them on in a fixed order. `host/src/sim/wake.rs` |
| 15457 and 19239 of 12,000, at 730903c and 81a1a49 | The chain stops for good, with one validator a view behind | It was running a proposal's ancestors when a commit dropped the state that it had found. It took that for "no result", and never gave a verdict | It looks again. CI replayed both seeds until they were found to pass without the fix: other changes had moved them off the race. `sim/tests/nodes/races.rs` now forces it |
| 1117 of 400, at ce54b93 | A validator answered from height 81 while the chain was at 110 | It took a quorum's tip, and then spent 35 s in a fetch that hung. It declared itself caught up as of then, on that old tip | Its answers now age from when it asked, and it asks again if a fetch outlasts that. The seed passes on that commit with the fix alone. Two tests in `sim/tests/nodes/races.rs` now force it, one for each half of the fix. Both fail on 0.1.0 |
| 826 of 1,000, shortly after f74af32 | A validator waited 50 s for one block's staging, and was still behind after its ten blocks | After a restart in a fold, the stager did every giant before the steps that the waiting block needed | Those steps go first while a block waits. `the_steps_that_a_block_waits_for_go_before_a_giant` |
| 900 of the same | A needless halt, from which the node recovered by itself | After a crash, consensus held an epoch's last block without its seal, and the node had no other evidence of the handover | The node waits, and fetches both from its peers. `an_epochs_last_block_that_comes_without_its_seal_waits_for_the_peers_and_halts_nothing` |
| 944 of the same | A block took one step where two were left, and both fitted a quarter of the floor | The bound for an unheard validator was a quarter of what the migration had left | It is at least a quarter of the floor. `an_unheard_validator_cuts_the_last_steps_only_to_a_quarter_of_the_floor` |
| 11, at 1c021ee | A returning validator waited 20 s for a block, and later swept unstaged steps past its budget | A fold's census went before all staging, in pieces that could weigh hundreds of steps | A piece weighs about a step, and after H it takes turns with staging. The seed is in the quick set |
| 1313 of 300, at 410ed66 | A returning validator waited 38 s for one step | After a repair nothing counts as staged until the parked items are done, so the block waited until the stager had run out of work | Such a block does not wait. `no_block_waits_for_parked_items_to_be_staged` |
| 1373 of the same | A validator at half speed took 368 ms of 333, five blocks into a fold | It swept two steps unstaged, where a step is a sixth of the budget. Probably it was still staging a giant that the others had finished | [Partly fixed](#a-slow-validator-in-a-fold). This seed was not replayed |
| 104468, 105509, 106494 and 107489 of 10,000, at 8b97e4d | A block took no step | Its leader's staged files were damaged after it had adopted them. It rightly dropped those steps, but ran none in their place | It runs the floor again. `a_leader_whose_staged_files_are_lost_after_it_adopted_them_still_takes_a_step` |
| 105799 of the same | A block took one step, where two fitted a quarter of the floor | A floor of 4.9 steps was rounded down to 4 before it was quartered | It is rounded up. `a_quarter_of_the_floors_steps_takes_a_quarter_of_its_time` |
| 102825 of the same | The chain stops for good, with every node at height 0 | The simulator's fault. It resets all validators but one that holds the last block, and spared one whose state sync had not ended. No whole state was left | It spares only a node with a whole state. No checker changed |
| 100921 of the same. **Open** | A fold was not finished 300 s after healing | It was slow, and not stuck: given longer, it finished after 310 s. Two migrations fell into that time, with steps at a sixth of the budget. A liar's blocks that claimed too many steps also stopped the chain for 56 s, since a validator runs all the steps allowed, here 405, before it refuses one | None, and the limit stays. Refusing sooner would not stop a liar, who may as well propose the most that is allowed |

Seed 12269 failed too, but the checker was wrong. Traffic had released the marked hold into an empty balance before H, so the
giant's own header was rightly parked. The checker now goes by the balance at H-1, and no longer by one account's name.

Seed 38 was traced. The other three ended with the same symptom.

## A slow validator in a fold

At 8b97e4d, 35 of the 10,000 seeds from 100000 failed `budget`. All 35 have a fold, and in each the validator runs at half speed. It took up to 1.8 times the
budget in 33, and 3.2 and 5.4 times in the others. A few were traced with every report and plan. The rest are sorted by their logs and by what the fix did.

In seeds 102603 and 109508 the others had 30 or more steps staged, and the slow validator one or none, though its stager was busy. The bound on liars raised
its report to a quarter of their rate, and it swept those steps in the block. A stager does giants and the census first, and the slow one ends them last.

Now each node works out that bound from its peers' reports, and stages so many steps before giants and the census. The tests are
`owed_steps_go_before_a_giant_and_no_others` and `a_validator_that_has_staged_nothing_owes_a_quarter_and_is_given_only_what_it_could_sweep`. With that change alone on 8b97e4d, 21 of the
35 pass. The change also shifts a run's timing, so some may pass by chance. Neither the rate on new seeds nor a fold's speed on a cluster was measured with it.

These 14 still failed, until [the bound itself was changed](../bugs/budget/budget-in-simulation.md):

| Seeds | What is known |
|---|---|
| 102863 | Traced in part. The reserve is one block's steps, and a piece counts only once the next is written. So the node can be short just after a commit |
| 100238, 100921, 101461, 103256, 103266, 104273, 107026 | The stager was busy in that slot. Probably the same, but not traced |
| 101316 | Traced in part. In a run with a repair, every node reported nothing staged while it adopted steps, so none knew what it owed |
| 107586, 107661, 108206 | No piece ended in that slot. Not traced. Blocks that follow each other closely would do that, since the bound assumes a whole slot to stage in |
| 108991, 109381 | The same, on a node that was replaying missed blocks and waited for no staging. Not traced |

A reserve of two blocks' steps passed 23 of the 35. That is no clear gain, and it would leave a half-speed validator no time for giants.

## A stall that is outside the promise

Seed 544 at b7c2595 stalled for good. One of four validators had a failing disk at its first start, so the chain began
without it. A liar then had an invalid block notarized, and went on to the next view alone. Giving up that view took all
three honest validators, and the late one may not sign in a view from before its record began.

A validator that has never voted cannot be told from one whose disk was emptied, which
[counts as one of the f](../../crates/node/signer/src/argument.md). With the liar that makes f + 1. So the demand for progress was wrong
here. Such a stall is now excused and counted, and every other checker still applies. For operators it means that a new
chain is sure to outlast f faults only once every validator has voted.

The first answer was to forge no block until then. That also stopped testing safety in a chain's first views.

The excuse hid a real bug for two releases. At a5cc6de it was used in 48 of 2,500 seeds, against 32 of 10,000 at 94e7bdf. Version 0.2.0
does the same, with 4 of 184 seeds against 3 of 186. In seed 10001 all four validators started together, with no fault but the liar.
Three began the chain 0.15 s before the fourth, which then knew of a certificate and waited for view 7. The liar's invalid block stalled the chain
before that. A validator that lacks the liar's answer waits 2 s, and the others did not wait for it. [Now they do](../decisions/coming-back.md#a-liar-at-the-founding),
and a stall is excused only if a fault struck before the first certificate. Under that rule seeds 10000 to 10499 had 7 failures and 2 excused
stalls before the fix, and none and 1 after it.

## Planted bugs

Each was put into the product's own code, and run on seeds 0 to 19 while the simulation was still growing, so the
counts will differ today. The patch is in
[experiments/planted-bugs](../../experiments/planted-bugs). `crates/testing/sim/tests/checkers.rs` guards the checkers from then on,
by changing one thing in a true record.

| Name | Bug | Seeds that failed | Caught by |
|---|---|---|---|
| `repeat` | The ids of one transaction in 16 are forgotten | 20 | `once` |
| `any-proposal` | Validators vote for invalid blocks | 11 | `roots`, `halts`, `progress` |
| `forget-votes` | A restarted validator has a new journal, and signs at once | 3 | `votes` |
| `no-fsync` | History is not synced | 16 | `halts`, and `progress` in 6 |
| `any-chunk` | A chunk's hash is not checked | 2 | `halts` |
| `late-code` | The new code starts at H+1 | 20 | `code` |
| `wrong-height` | A read names the height before its own | 20 | `answers`, and `catching up` in 19 |
| `early-answer` | A node answers before it has caught up | 14 | `catching up` |
| `early-vote` | A validator signs before it has caught up | 8 | `catching up` |
| `never-stale` | A node that is cut off goes on answering | 1 | `catching up` |
| `uncounted` | A deleted old item is not counted | 19 | `counters` |
| `over-ceiling` | The sweep takes one item too many | 14 | `counters` |
| `sweep-differs` | The sweep changes a byte of a few items | 9 | `offline`, `answers` |
| `never-resume` | A restarted validator never helps a stalled chain | 18 | `progress` |

The weak spots are `never-stale`, `any-chunk` and `forget-votes`. The few seeds that CI runs could miss such a bug.

A later one let a fold's job take one entry past the ceiling. `counters` caught it in 1 of seeds 0 to 39: most large accounts
are in demand, which no ceiling holds up.

## Choices

| Choice | Other option | Why |
|---|---|---|
| Liars wrap a real node | Flags in the node, or a second program | Flags would ship. A second program must speak the whole protocol before its lies are heard |
| Books of its own, about 150 lines | The judge in `crates/testing/lab` | That one has to cope with accounts that it cannot follow. Here every row is known, so every answer is checked |
| A random subset of fault kinds in each run | All kinds in every run | Not measured. With fewer kinds, one is likelier to strike twice in a row |
| One cache of compiled modules | One for each process | A module takes about 0.3 s to compile, and a whole seed about 3 s |

## Wrong guesses

- Consensus's own test that a seed replays had passed, so replay seemed settled. With real nodes, four of six seeds
  gave two different logs.
- The first fix for that kept its wakes in a thread-local. rayon can start one seed's run inside another's task, and the
  inner run then lost its timers.
- The first 200 seeds all passed. The stall above took about 250 seeds each time.
- A planted bug that skipped the comparison of roots was meant for `roots`. An assertion in the node caught it first.

## A run of 1,000 seeds

A seed takes about 3.4 s of a core on a busy AMD EPYC virtual machine.

`stepwise-sim 41000..42000` had no failure and 2 excused stalls. It covered 45,945 blocks, 252,015 transactions, 2,061,672 reads,
399 folds, 1,374 state syncs, 1,558 blackouts, 1,099 wipes, 1,017 rollbacks and 3,334 forged blocks. Outside the excused
runs, a block was final at most 23.8 simulated seconds after healing.

## New seeds on 5b7c0f6

`stepwise-sim 200000..210000` was stopped after about 6,000 seeds. 15 had failed, all on the budget, and none is traced: 200075, 200516, 200931, 201793, 202046, 202166, 202231, 202271, 202848, 203071, 205523, 205671, 206028, 206263, 206438.
