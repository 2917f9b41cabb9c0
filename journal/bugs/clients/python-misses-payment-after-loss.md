# After an accepted loss, the Python client could miss its own payment

Found by a model that wrote none of the code. A client paid at height 14 through one of its two followers. While that one restarted, the feed named the loss, and the client then read the balance at height 10.

**Cause.** It lowered its height to the highest of the nodes that answered at that moment. A payment that another thread settled during that round was forgotten too.

**Fix.** It lowers the height only once every URL has answered, and never below what was seen during the round. Until then each read tries again.

**Not chosen.** Keeping the highest height seen under the present nonce tag. Only a status shows the tag, so reads and a `min_height` from an earlier process would have none.

**Tests.** `test_a_client_reads_its_own_payment_after_a_loss_...` and `test_a_loss_does_not_hide_a_payment_...` in `clients/python/tests`, each with a planted bug.

**Cost.** With a URL that is gone for good, reads wait until the chain has passed the lost heights, or the client is started again.
