# A machine's memory of a given-up term kept its new home from voting

Found by a model that wrote none of the code, on real processes.

- **How it showed.** A validator was away during a recovery, and its machine stayed up. Its new home did not vote until the live term had reached the last view of the given-up one. One more stop stalled the chain.
- **Cause.** The machine remembers a vote by its term's number and its view, and [a branch](../recovery/given-up-epoch.md) uses the numbers again.
- **Fix.** On a branch, a validator forgets a vote that is above what a quorum of checked others allows. They could go on without it, so holding back protects nothing.
- **Tests.** `a_validator_that_missed_the_second_recovery_is_not_held_back_by_its_votes_after_the_first` and `only_a_checked_quorum_shows_that_a_remembered_vote_is_of_another_branch`.
- **Cost.** None. Like any new home, it needs a quorum of others to be running.
