# A node halted over an epoch's last block, although a loss had kept it

- **Found by** a model, on real processes. A follower that was off during the recovery said that its block had been left out, so payments that had run looked lost.
- **Cause.** With that block, a node holds the next epoch's handover, which the new branch makes again. It counted that epoch as reached, and so could not give it up.
- **Fix.** An epoch binds a node only from its first block on. A validator then joins the live term of the same number.
- **Test.** `the_holders_of_an_epochs_last_block_go_on_after_a_loss_that_kept_it`.
- **Cost.** None is known: a node that is one block behind already took that branch.
