**Fixed from protocol 6 on.** There [a chunk ends at a key](../../decisions/convert-once.md), and a leader keeps to the key that is staged, whatever calls have done to its weight. A leader that counts steps still meets this.
A block could instead have waited until the stager had seen its parent. Every replayed block would then wait for a piece, and no block on an uncommitted parent could adopt.

**Test.** `known_issue_a_step_that_payments_have_lightened_converts_little_in_its_block`. Its controls let the stager see the payments, or keep to the staged key, and pass.
