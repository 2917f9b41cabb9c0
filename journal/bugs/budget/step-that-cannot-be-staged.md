# A very expensive step that could not be staged passed the budget

**Cause.** A block itself retried parked items after a repair. A step cannot be split, and a block takes one even if it does not fit, since the migration would otherwise never end.

**Found by** the family `features`, and by seed 4000026 of `block-times`. In each of those seeds a step costs 20 times what its weight says, which is a sixth of the budget.
The simulator's steps are so small that one page of entries weighs up to four of them. They also do not shrink when the block time is halved, and some machines run at half speed.
On a default chain, that page is well under a hundredth of a step. So a real chain would need a module or a machine that is far slower than its weights say.

| Seed of `features`, first run | Steps | Time of the slowest validator |
|---|---|---|
| 4100008, 4100016, 4100046 | 1 | 171, 213 and 182 ms of 166 |
| 4100023, 4100024 | 1 | 706 and 446 ms of 333 |
| 4100025 | 3 | 231 ms of 166 at half speed, where the others took 116. Why the leader took more than one step was not traced |

**Fix.** The stager converts parked units ahead too, and keeps the results in memory. A block takes such a step only once it is staged, and only writes the results. No block's result changes.
Below protocol 5 a large account's job goes before the retry, and while both wait, neither is staged, as before. A model found that case in review.
Blocks still delete cells themselves, and merge them under [a ceiling that may cut a step short](merge-under-a-low-ceiling.md), but no module runs for that.
The simulator charges those steps like conversions. So with its drawn costs, seed 0 of `features` still passes the budget, by up to 85 ms, in two blocks for which nothing was staged.

From protocol 6 on a new index or sum [leaves no runs to delete](../../decisions/convert-once.md#whole-registers). A retired register, and the runs of a pot, still go in steps that no stager takes.

**Cost.** The retry may begin a block after the repair.

**Tests.** `a_very_expensive_retry_of_parked_items_fits_the_budget` and `the_retry_of_parked_items_is_staged`. What is left is `known_issue_a_very_dear_step_that_deletes_an_index_fits_the_budget`, and on protocol 6 `known_issue_a_very_dear_step_that_deletes_a_retired_index_fits_the_budget`.
