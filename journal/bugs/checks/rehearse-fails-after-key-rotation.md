# `rehearse` failed after a member had rotated its key

**Found** by a model, testing from outside. It said that some calls did not fit a block.

**Cause.** Its unsigned calls name the member's first key, which was revoked.

**Fix.** A rehearsal's copy of the state has no changed keys.

**Test.** `a_rehearsal_runs_the_calls_of_a_member_that_has_revoked_its_first_key`.

**Cost and limits.** None.
