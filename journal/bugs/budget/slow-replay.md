# A slow validator passes its budget in full blocks that it missed (open)

**Cause.** Blocks are sized for those who are present. If the slowest validator is away in an overload, blocks hold as many calls as the others can take. At half their speed it would replay one in about 150% of its budget, by arithmetic.

**Tried.** 0.6.0 remembered each validator's speed, in memory and in a file. That closes it, and halves the chain's throughput for as long as a slow validator is dead. An absent validator is to cost no payments, so that was removed.
Nothing waits for a replayed block, and the validator neither votes nor answers meanwhile.

**Test.** `known_issue_full_blocks_fit_a_slow_validator_that_has_been_away_for_long`.
