# An accepted block weight left no room for a step (K97)

**Found** by a model, testing from outside. The next migration swept nothing.

**Cause.** The least weight followed the step that the open migration keeps, and not the larger one after it.

**Fix.** From protocol 5, the weight must fit four of either.

**Test.** `a_block_weight_must_fit_the_steps_of_the_next_migration`.

**Cost and limits.** Protocol 4 still accepts such a weight, until a higher one replaces it.
