# A very expensive step that cannot be staged passes the budget (open)

**Cause.** A block itself retries parked items after a repair, merges cells under a low ceiling, and deletes them. A step cannot be split, and a block takes one even if it does not fit, since the migration would otherwise never end.

**Found by** the family `features`, and by seed 4000026 of `block-times`. In each of those seeds a step costs 20 times what its weight says, which is a sixth of the budget.
The simulator's steps are so small that one page of entries weighs up to four of them. They also do not shrink when the block time is halved, and some machines run at half speed.
On a default chain, that page is well under a hundredth of a step. So a real chain would need a module or a machine that is far slower than its weights say.

| Seed of `features`, first run | Steps | Time of the slowest validator |
|---|---|---|
| 4100008, 4100016, 4100046 | 1 | 171, 213 and 182 ms of 166 |
| 4100023, 4100024 | 1 | 706 and 446 ms of 333 |
| 4100025 | 3 | 231 ms of 166 at half speed, where the others took 116. Why the leader took more than one step was not traced |

**Not tried.** Staging those steps would close it. The checker got no excuse, and the family keeps these costs, so such seeds still fail.

**Test.** `known_issue_a_very_expensive_step_that_cannot_be_staged_fits_the_budget`.
