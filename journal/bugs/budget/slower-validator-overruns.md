# A much slower validator overruns, and refuses clients in a migration (a limit)

**Fixed down to the minimum machine** by [fixed limits](../../decisions/no-forecasts.md), and down to a sixth of the others' rate of staging. Below that a validator reports what a liar would, so following it would let one liar stop the sweep.

**Found by** a model, testing 0.7.0 from outside. At 30% of the others' speed, a validator took up to 2,835 ms of 2,000 in full blocks. At a fifth, it refused reads for most of a fold.

**Cause.** A slow validator and a liar look alike, so the lowest offers are raised to half of the others' calls, and a third of their steps. A machine below that overruns, or falls ever further behind.

**No rule fits every speed.** Take one run with an honest validator at a tenth of the others' speed, and one with a liar that sends the same messages at the same times. A leader cannot tell them apart.
The first keeps its budget only if blocks shrink to a tenth. In the second they must keep half of their calls and a third of their steps, or one validator could make any payment expire and any migration last.
Another bound only moves the speed at which the two collide. Such a validator falls ever further behind in a migration, so it must also refuse clients or serve old states.

**Tried.** [A wider margin](replay-overruns-after-absence.md) cut the raised offer in the script from 30,000 calls to 21,000. On a busy host the slowed validator then had a quarter of the others' speed, and still took up to 2,464 ms.
Serving until the node is stale was not built: it would put off the refusals by a few blocks.

In one later run at a fifth of the speed, on a busy machine, it refused 8 reads and passed its budget in six blocks, with up to 3,695 ms.

**Tests.** `known_issue_full_blocks_fit_a_validator_at_under_a_third_of_the_speed`, `known_issue_a_validator_at_a_fifth_of_the_speed_serves_throughout_a_migration`, and `known_issue_a_slow_validator_whose_stager_is_held_up_in_a_fold_keeps_its_budget`, all on whole simulated nodes.

## At half speed

Seeds 700053, 108206 and 300163 of `migration` have steps that cost 20 times their weight. In one run of each, a validator at half speed waited 253 to 881 ms for staging, with a budget of 333.
In two, the block came within 300 ms of a late one, so there had been no slot to stage in. By reading, the least steps take no account of that, and nor does an offer that stands from the block before.
Five scripted stalls with ordinary steps did not repeat it. Short congestions with such dear steps do, in `known_issue_a_validator_at_half_speed_keeps_its_budget_after_a_late_block`.

In seed 11 of `way-back`, such a validator's disk was nearly full as staging began. Its stager gave up, and a block of five steps took it 636 ms. `known_issue_a_slow_validator_whose_disk_is_nearly_full_keeps_its_budget` shows that.
