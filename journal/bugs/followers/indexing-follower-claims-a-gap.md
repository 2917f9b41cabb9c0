# A follower that was still indexing answered 410

A model found it, testing 0.7.0 from outside.

**Cause.** Every height below a run counted as a gap.

**Fix.** It is a gap only once the run has failed to grow there. Until then the answer is `not-yet`.

**Test.** `old_blocks_are_a_gap_only_once_they_prove_unreadable_and_cost_no_other_period`.
