# An old home kept halting the validator that replaced it

- **Found by** a model, on real processes. With a shared remote witness, the live validator halted five times in 45 s.
- **Cause.** A starting process claimed any mark, even one that it could not use. The loser restarted and claimed it back.
- **Fix.** A process claims a mark from after an accepted loss only once its home knows that branch. Until then it answers as one without a mark.
- **Test.** `an_old_home_leaves_alone_a_mark_of_a_branch_that_it_does_not_know`, which was an expected failure.
- **What remains.** An old home that joins a running quorum of the abandoned branch still replaces the mark (K24). It cannot tell that case from a live home whose mark is of an abandoned branch.
