# A slow validator passes its budget in full blocks that it missed (fixed)

**Fixed** by [fixed limits](../../decisions/no-forecasts.md): a full block is the same whoever is away, and takes the minimum machine half the budget.

**Cause.** Blocks are sized for those who are present. If the slowest validator is away in an overload, blocks hold as many calls as the others can take. At half their speed it would replay one in about 150% of its budget, by arithmetic.

Steps do the same. In seeds 3000501 and 3000588 of `migration` and 3000211 of `everything`, a validator at half speed had just restarted, and took 383, 384 and 435 ms of a budget of 333.

**Tried.** 0.6.0 remembered each validator's speed, in memory and in a file. That closes it, and halves the chain's throughput for as long as a slow validator is dead. An absent validator is to cost no payments, so that was removed.
Nothing waits for a replayed block, and the validator neither votes nor answers meanwhile.

**Test.** `known_issue_full_blocks_fit_a_slow_validator_that_has_been_away_for_long`, and `known_issue_a_validator_at_half_speed_replays_full_blocks_within_its_budget` on whole nodes.

**On 60 machines it also hit ordinary validators in ordinary blocks.** [A region that was cut off for 45 s](../../runs/trial-of-the-promises-on-60-machines.md#the-overruns) ran its first missed calls 2.5 times slower than before, and exceeded the budget 38 times, with up to 7,470 ms.
Nobody has found why they were slow. The test models a validator that is always slow, and would not notice a fix of that.

## Downloads in turn (fixed in part)

A model's profile (`replay-overruns-after-absence`) showed that a returning node decrypts and decodes later blocks while it replays one. It now downloads large blocks in turn with their replay. That has no test of its own.

The script still failed, until blocks got [a wider margin](replay-overruns-after-absence.md). In one run on a busy machine, the first four missed blocks took 0.7 to 1.0 times the others' time, where 0.7.0 took 1.3 to 2.0. But the eighth took 2.6 times as long, and 2,054 ms of 2,000. That block was not profiled.
An earlier comparison, of three runs on an idle machine, showed no difference beyond noise.
