# `upgrade block-weight` reported success and did nothing

**Found** by a model, testing from outside. After a change of the block time, setting an earlier weight again printed the old decision.

**Cause.** The command took that decision to stand, though the change had rescaled the weight.

**Fix.** It compares with the chain's present weight.

**Test.** `test_a_block_weight_can_be_set_again_after_the_block_time_has_changed_it`.

**Cost and limits.** None.
