# Lost payments ran again after a loss that 0.5.0 or 0.6.0 signed (K30)

- **Found by** a model, by reading, and shown in the simulation. After 0.6.0's loss with slow clocks, a node took a payment of the lost blocks. After 0.5.0's it always did.
- **Cause.** Such a loss kept its release's rule, since that decides which blocks are valid. The pool and the leader went by the same rule, although they are free to refuse more.
- **Fix.** After 0.6.0's loss, nodes take and propose only tagged payments, for good. Under protocol 5 voters demand the tag too, after any loss.
- **Tests.** `a_loss_that_0_6_0_signed_with_slow_clocks_brings_nothing_back`, which was an expected failure, and `the_newest_protocol_brings_nothing_back_after_a_loss_that_0_5_0_signed`.
- **Cost.** On such a chain a client that ignores `void.nonce_tag` is refused for good. After 0.5.0's loss, the payments that wait when protocol 5 begins become void.

## A leader that lies or runs 0.7.0

Below protocol 5 its block with a lost payment is valid, so the payment ran again.

- **Fix.** After 0.6.0's loss, a validator withholds its first vote from a block with a payment that it calls void. It still runs the block if the others notarize it, so no block's validity changes.
- **Test.** `a_lying_leader_runs_no_lost_payment_under_an_earlier_protocol_after_a_loss_that_0_6_0_signed`, which fails without the fix.
- **Cost.** In a rolling update of such a chain, a leader of 0.7.0 loses its view whenever it proposes an untagged payment, which [can halve the block rate](untagged-payments-slow-a-rolling-update.md). The protection begins once over f validators are updated.

## What remains

These last until [the chain has raised its protocol](../../decisions/protocol-raises-itself.md), which it now does by itself.

- **After 0.5.0's loss** no node gives clients a tag below protocol 5, so new payments look like lost ones. To withhold votes from them would stop all payments. Only a change of protocol can start a tag on all nodes at one height. Otherwise one node would call a payment void that a leader of 0.7.0 still runs, and its member would pay twice.
- **Approvals (K31)** cannot carry the branch's signature in a block below protocol 4, so a voter [cannot tell a lost one](../../decisions/what-no-node-can-tell.md). Two options were not built. Withholding votes from all but a change of protocol would take away pause, hold and cancel. Voting only for approvals that the voter has seen with that signature would let one operator stop the chain, by giving each validator a different one.
