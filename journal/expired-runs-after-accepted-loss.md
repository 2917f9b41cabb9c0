# After an accepted loss, a payment that had expired ran by itself

Found by two models that wrote none of the code, on real processes.

- **How it showed.** A node that was cut off held a payment, which expired on the chain, and the bank signed another. A loss gave those blocks up. The first payment ran from the pool, the bank sent the second again, and so paid twice.
- **Cause.** Heights are used again, so the expiry lay ahead once more. The nodes that survive such a loss are those that were cut off, and their pools outlived it.
- **Fix.** A node empties its pool when it learns of a loss. In that term a validator takes forwarded payments only from peers that vote in it. After a silence a follower relays nothing to a node that has a recovery which it lacks.
- **Twin.** A third model found that waiting approvals outlived the first fix, so a hold that had been lifted came back. They are dropped and guarded likewise.
- **What cannot be had.** The signed bytes are valid again whoever sends them, since nobody knows how far the lost blocks went. The page on recovery now tells members what to do about that.
- **Test.** `what_waited_on_nodes_that_were_cut_off_does_not_run_after_a_loss`.
- **Cost.** Payments that waited must be sent again. A follower makes one more request after a silence.
