# A node that learnt of a loss and a later term at once waited for a lost height (K38)

- **Found by** a model, by reading. In the test, a validator that had heard of block 120 served again only after the new branch had passed block 100.
- **Cause.** It forgot lost heights only while the loss began the latest term.
- **Fix.** It forgets them once for the latest loss, down to the last handover.
- **Test.** `a_node_that_learns_of_a_loss_and_a_later_term_at_once_waits_for_no_lost_block`.
