# A restart loses staged work, and the next blocks pass the budget

**Narrowed** by [fixed limits](../../decisions/no-forecasts.md): the cursor waits ten blocks for a validator that was paused or cut off. Every wait counts as an overrun again. A restart, a download and damage still lose staged work.

Found by the simulation, whose judge counts these overruns apart.

**How it shows.** A validator restarts just after it has reported its staged steps. On modelled machines the next block then takes it 2,185 ms of 666, with its wait for staging.

**Cause.** The index of staged work is in memory. The block was sized by a report that was true, and it is final whatever has happened since. Leaders go by that report for one more block.

**No fix keeps staging.** Take any block with more steps than some validator can sweep unstaged in its budget. A quorum can make it final before that validator has run it, and its staged files can be lost in between.
It must then convert those steps, in the block or while the block waits. No message prevents that, since the fault comes after the block. So the budget holds through this fault only if no block ever counts on staged work.

| Cure | Result |
|---|---|
| Never count on staged work | It would close the bug, and undo [staging](../../decisions/staging.md). It is the pace of [an absent validator](long-absence.md): in the model 27 steps a block, against 166. Every migration would pay that, for two late blocks on one validator after a fault |
| Have the node withdraw its report as soon as a block waits for staging | Built, and dropped. It was to save the second block, but its test passed without it. A node that is back in time reports anew anyway, and one that is not can say nothing |
| Give a silent validator nothing of what it last reported | Saves only the second block, and any late report would then cut a block's steps to a sixth. Not built |
| Keep the index on disk | Covers a restart, and no damage. A stretch refers to an earlier version of the ledger, whose files a commit may have removed, and its corrections are in memory. Both would have to be stored with every commit, in a format that roots depend on. Not built |
| Stage before the node starts to run blocks | Only moves the same wait out of the figure |

**Tests.** `known_issue_a_validator_that_restarts_after_its_report_keeps_its_budget`, and three more that count the wait: after a state sync, a cut and a long absence. One on the pace's model has the first block after a catch-up. The test of a damaged file counts it again too, and passes, since no block waits in it.

## Since blocks are sized for those who are present

**This was not fixed.** The wait is as long as before. It [counts as catching up](../../decisions/pace-for-those-present.md) now, and one test demands that deadline instead. The tests above count the wait, and still fail.

## Since staged work is saved

[The index is on disk now](../../decisions/saved-staging.md), and a damaged file costs only the stretches in it. The tests of a restart and of damage pass.
What remains is a validator that never did the work, or lost all of it: after a state sync, or an absence that began before it had converted everything. In a fold that includes the large accounts, which nobody converts before H - 1. The argument above still holds for those.
