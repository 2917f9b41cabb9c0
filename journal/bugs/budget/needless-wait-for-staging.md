# A returning validator waited for staging in a block that it could have swept

Found by the simulation, in seeds 1100806 and 1100866.

**How it showed.** A validator at half speed came back with an empty disk, in a migration. Its first block had been sized for it with nothing staged, and still passed the budget.

| Seed | Steps | Swept | Then waited | In all | Budget |
|---|---|---|---|---|---|
| 1100806 | 24 | 302 ms | 400 ms | 734 ms | 666 ms |
| 1100866 | 6 | 62 ms | 315 ms | 391 ms | 333 ms |

**Cause.** A block waits if its steps would take longer than the budget leaves. A node that had run no block took that to be half the budget, while leaders plan for more.
The wait is dearer than the sweep, since the stager starts again at the cursor.

Reading found two more ways to the same wait. The time beside the sweep was the last block's, though a leader gives more steps to a block with fewer calls. And two first steps of double weight doubled the estimate.

**Fix.** `Pace::must_overrun` goes by the block's own calls, and counts the steps to come at their least. The probe at a start now also times a durable write, since no commit has shown that yet.

**A wrong guess.** Without that, a first commit counted as free. A node whose commit takes half its budget then swept a block that could not fit, and the test of a power loss on all failed.

**Tests.** `a_restarted_validator_does_not_wait_for_the_staging_of_a_block_that_it_can_sweep` and `a_block_waits_for_staging_only_if_its_own_calls_and_steps_cannot_fit`. They replace the test that ran the two seeds, which any change to a node shifts.

**Cost.** A block that [lost its staged work](lost-staging.md) and is only just too long may now pass the budget in its total, where it passed it by more with its wait.
