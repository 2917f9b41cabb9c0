# An index of statements that started again let unread blocks be pruned

A model suspected it from reading the fix to K56, and the test showed it.

**Cause.** At a repair, the index closes its run and reads the balances at the tip. It then held only the blocks after that, and not those between the two runs.

**Fix.** It holds the blocks from the end of the run before, until it has read back to there or has found one gone.

**Test.** `an_index_that_starts_again_at_a_repair_holds_the_blocks_that_it_has_yet_to_read`.
