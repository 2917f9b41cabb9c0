# On a quiet chain, every validator is ready for any capacity (open)

**Found** by a model, testing 0.9.0 from outside. Four validators that carried 30,000 transfers a second reported ready for 400,000.

**Cause.** `capacity_obstacle` has no objection if the node has no figure, and it has none until its blocks have been a tenth full.

**To try.** The short trial that `node ready` uses, run by the node.

**Test.** `a_validator_that_has_measured_nothing_is_not_ready_for_the_largest_capacity` is expected to fail.
