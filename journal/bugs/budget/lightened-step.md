# A step that counts as staged can convert in its block (open)

**Found by** seed 8000006 of `block-times`. A validator at half speed ran two blocks in a row, and spent 213 ms of 166 on the second.

**Cause.** The count of staged steps goes by the weights that the stager last saw. Accounts that payments have converted since weigh less, so the step reaches beyond what is staged, and converts the rest itself.
In the test that is 86% of its weight. It matters only where one step costs much of the budget.

**Not built.** A block could wait until the stager has seen its parent. Every replayed block would then wait for a piece, and no block on an uncommitted parent could adopt.

**Test.** `known_issue_a_step_that_payments_have_lightened_converts_little_in_its_block`. Its control lets the stager see the payments, and passes.
