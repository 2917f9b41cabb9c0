# After an accepted loss, a payment that had expired ran by itself

Found by two models that wrote none of the code, on real processes.

- **How it showed.** A node that was cut off held a payment, which expired on the chain, and the bank signed another. A loss gave those blocks up. The first payment ran from the pool, the bank sent the second again, and so paid twice.
- **Cause.** Heights are used again, so the expiry lay ahead once more. The nodes that survive such a loss are those that were cut off, and their pools outlived it.
- **Fix.** A node empties its pool when it learns of a loss. In that term a validator takes forwarded payments only from peers that vote in it. After a silence a follower relays nothing to a node that has a recovery which it lacks.
- **Twin.** A third model found that waiting approvals outlived the first fix, so a hold that had been lifted came back. They are dropped and guarded likewise.
- **Test.** `what_waited_on_nodes_that_were_cut_off_does_not_run_after_a_loss`.
- **Cost.** Payments that waited must be sent again. A follower makes one more request after a silence.

## Whoever had the bytes could still run them

That was only documented, as something that no fix could reach. Reading showed one.

- **Fix.** Stamps are a block time apart, so the lost blocks reached no higher than the chain would be had it missed no slot. A transaction that expires by then, or 100 blocks later, is *void*: nodes refuse it, leaders skip it, and voters refuse a block with it.
  A new transaction escapes by ending its nonce in four bytes of the recovery's hash. The bound follows from the recovery and a block's own height and stamp, so nothing is stored and voters agree. Only 0.6.0 can vote on a branch, so it holds on every protocol.
- **Lost payments.** Their old bytes are void too, so a member signs them afresh at once. Before, it had to wait until the chain was near their expiry again.
- **Tests.** `sim/tests/nodes/void.rs`. Each of the four fails with its part of the rule taken out.
- **Cost.** A client that knows no tag is refused for as long as the lost blocks and the outage took, and about 60 blocks more; for good, if the loss goes back to the genesis, which has no stamp. No fix avoids that: its new bytes look like old ones.
  After a loss a nonce of `tx send` has 32 random bits, and a node that lies about the tag can make a payment expire.
- **Not covered.** A loss that 0.5.0 signed. Stamps that were ahead of the true time. A transaction that was signed to expire over 100 blocks ahead, which no node ever took.
- **Ways not taken.** Barring only the heights known to be lost misses the usual case, in which nobody knows any. A bound from the voter's own clock could make it refuse a block that others had finalized.
