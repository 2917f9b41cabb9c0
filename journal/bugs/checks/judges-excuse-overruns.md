# `load` and `chaos` passed runs that broke the budget or shut payments out

Found by a model that wrote none of the code, by reading the judge of 0.5.0.

| The judge | Now |
|---|---|
| Left `recovery_ms` out of a block's time, with a note | It counts, in the verdict and in the figures |
| Excused any slow block of a node between a fault and its return | It excuses one block for a pause, the blocks that the node says it replayed, and those that only `recovery_ms` took past the budget |
| Only noted blocks that a node did not show or time | They fail `budget`, unless the node was away or gave no answer around then |
| Passed any number of payments that no node accepted, if more were checked | One fails the new check `capacity`, unless the operators held it |
| Put parked, held and removed members' payments in one count | `excused` counts every kind |

**Why those stay excused.** A pause is wall time in the block that it falls in, and no size of block prevents that. A replayed block was sized while the node was away, or before it lost its caches, and no quorum waits for it.
A block that was sized before a restart counted on staged work that the restart took. A node that was killed cannot tell its times, and one that fetches the state runs no block.

**Tests.** In `crates/testing/lab/src/judge/tests/`: `a_wait_for_staging_breaks_the_budget_unless_the_node_is_not_yet_back_from_a_fault`, `a_fault_excuses_one_block_for_a_pause_and_those_that_are_replayed`,
`a_transaction_that_no_node_accepts_fails_the_run_unless_the_operators_hold_it` and `what_could_not_be_checked_shows`. Tests on real nodes allow `capacity` as they allow `budget`, since both depend on the machine.

**Cost.** A deliberate overload now exits with 3. A record of an earlier release shows no replay and no pause, so its slow blocks fail unless `--paused` names them.
