# One set of rules for the budget and for returns

## The problem

Blocks are now sized for the validators that are present, and one that returns stages what it missed outside the budget. Unless something bounds that, the change only excuses overruns.
The judges of 0.6.0 could not bound it, and they disagreed with each other:

| | `load` and `chaos` | The simulation |
|---|---|---|
| A slow replayed block | Excused in a fault, if the node said that it was catching up | An overrun, unless it had one step or was sized before the kill |
| A wait for staging | Excused in a fault | As above |
| The time to return | 2 minutes and 60 blocks, in `chaos` only | 300 s after the last fault of the run |

## The decision

`crates/testing/timekeeper` has the rules once. It gets a node's faults, the looks that were taken at it, and its time on each block. It never gets the node's `catching_up` flag.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who says that there was a fault | Whoever caused it. `load` takes a file of them | The node: a slow one would excuse itself. Block numbers, as `--paused` takes: the tester would then decide when the node was back |
| `load` without that file | It infers faults from silence, a halt or a lost quorum, and says so | Failing every wait: scripts that kill a node under `load` would break |
| When a node has caught up | It serves, votes, holds the tip, and runs the next two blocks within the budget, waits included | Serving and voting alone: a node that waits in every block would count as back, or else its next wait would be blamed |
| Faults in a row | They are one absence, unless the first deadline has passed | A deadline for each: a restart loses what was staged |
| The ten blocks | Ten block times, or ten real blocks if those take longer | Time alone: nobody catches up on a chain that stands still |
| A pause | Takes its own length off one block | Excusing that block whole, as 0.6.0 did |

## Wrong guesses

- One block short of the tip seemed close enough. In seed 31 of `migration`, a node then lacked an epoch's last block for 8 s, and was blamed for falling behind with no fault.
- A block seemed to be shown after all of its work. It is shown before its state is written, so a wait was taken to begin up to 100 ms early, and seed 38 of `churn` failed wrongly.
- A block that ran again after a later loss of data undid an earlier return, in seed 41 of `migration`.
- An inferred absence also excused a dead node from showing the last block. A test of `load` caught that.

## What each check has caught

`timekeeper/src/tests.rs` plants an error for each rule, one second on either side of each deadline. `lab/src/judge/tests/budget.rs` and `sim/tests/seeded/checkers.rs` plant them in records.
On the first version of the new pace, the simulation found validators that voted while they staged a final block, in 6 of 60 seeds of `churn`. It counts real votes, and the nodes said that they were not voting.

## Tests of the judges that were replaced

| Test | Demanded before | Demands now |
|---|---|---|
| `a_fault_excuses_one_block_for_a_pause_and_those_that_are_replayed` | A slow replayed block passes | It fails |
| `a_wait_for_staging_breaks_the_budget_unless_the_node_is_not_yet_back_from_a_fault` | An excused wait counts in `over_budget_blocks` | It counts in `over_budget_with_waits` |
| The simulation's `budget` checker | Work and wait fit, except in two blocks after a kill, or a missed block of one step | Work always fits. The wait fits too, except in catching up, which has a deadline |
| Its `pace` checker | Each block has a step, and 5% of the budget in steps, or a quarter of that beside liars or faults | Half of any eight blocks have a step, and they average 75% of the budget in staging, or a sixth of that. Under a ceiling, liars and faults leave the old bound. **A single block may now have no step** |
