# A moved home stayed a copy if the change of roster lapsed

Found by a model that wrote none of the code, on real processes, before 0.6.0 was released. [An earlier fix](../membership/moved-at-handover.md) had caused it.

- **How it showed.** A moved home began to sign while it lagged behind a change of roster that then lapsed. It voted, but stayed a copy, and added a birthmark for every block. With two such homes of four, a short power cut with one validator staying off stopped the chain.
- **Cause.** The doubt was raised once, by a change that was only pending, and nothing ended it.
- **Fix.** It ends when the node's own final state has no change pending, and is still in the epoch. The next vote to finalize then makes the home an original, and removes the false marks. A node that has no state for the moment says nothing about the change, where it used to say that there is none.
- **Test.** `a_moved_home_that_signed_as_a_change_was_due_becomes_an_original_once_that_has_lapsed`. `a_home_that_helped_to_end_its_epoch_is_no_witness_of_the_next` still guards the danger, and `a_home_that_may_have_missed_its_epochs_end_is_no_original_for_fetching_a_state` the node with no state.
- **On real processes.** Six such moves left two marks each, and the chain went on after the power cut. Without the fix both homes stayed copies, and it stopped.
- **Cost.** None is known. Until the change is off or made, the home still adds a mark for each vote.
