# An old removal undid a newer addition

Found by a model that wrote none of the code. Approvals that had been put aside removed a member who had been readmitted since.

**Cause.** Removals voided older additions, but not the reverse.

**Fix.** Under protocol 3 an addition voids the older motions to remove the same key. The symmetric rule was rejected, since any onboarding would then
void the urgent removal of a stolen key.

**Under protocol 2.** The command and every pool refuse the approvals, by reading the decisions since the draft.

**Test.** `an_old_removal_never_undoes_a_newer_addition_of_its_member` in `engine/tests/engine/brakes.rs`.

**Cost.** 49 bytes for each added key, until its motion expires.
