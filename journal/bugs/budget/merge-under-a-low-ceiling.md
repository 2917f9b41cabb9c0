# Under a low ceiling, the merge of a new index was not staged

**Found by** [13 seeds](../../runs/overruns-in-the-seeds-of-0.8.0.md) with expensive steps. A block of one step passed the budget, and no node had staged anything.

**Cause.** Only whole steps of a merge can be staged, and every ceiling under 10,000 items was taken to cut them short. But a ceiling counts chunks, and a small step holds far fewer.

**Fix.** A merge is also staged if the ceiling allows as many chunks as a step can hold. No block's result changes. Under a still lower ceiling, blocks merge by themselves as before.

**Test.** `a_very_expensive_merge_under_a_low_ceiling_fits_the_budget`. Without the fix a block takes 959 ms of 666.

Eleven of the seeds ran again on their own commit, with only this change. Six passed. Seeds 20, 96, 100, 150 and 162 then failed one to five blocks later, in [the deletion of the runs](step-that-cannot-be-staged.md).

**Cost.** Under such ceilings a merge now waits for the stager, which was not timed. In seed 100 a validator then also missed its deadline by 0.5 s, which was not traced.
