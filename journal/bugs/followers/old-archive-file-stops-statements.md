# One damaged old file of the archive stopped all statements

A model found it, testing 0.7.0 from outside.

**Cause.** Any error of the backward step withdrew the whole index.

**Fix.** An old block that cannot be read is a gap, and is tried again 100 blocks later. Only a failure of the store withdraws the index.

**Test.** `old_blocks_are_a_gap_only_once_they_prove_unreadable_and_cost_no_other_period`.
