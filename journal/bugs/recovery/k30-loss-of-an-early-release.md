# Lost payments ran again after a loss that 0.5.0 or 0.6.0 signed (K30)

- **Found by** a model, by reading, and shown in the simulation. After 0.6.0's loss with slow clocks, a node took a payment of the lost blocks. After 0.5.0's it always did.
- **Cause.** Such a loss kept its release's rule, since that decides which blocks are valid. The pool and the leader went by the same rule, although they are free to refuse more.
- **Fix.** After 0.6.0's loss, nodes take and propose only tagged payments, for good. Under protocol 5 voters demand the tag too, after any loss.
- **Tests.** `a_loss_that_0_6_0_signed_with_slow_clocks_brings_nothing_back`, which was an expected failure, and `the_newest_protocol_brings_nothing_back_after_a_loss_that_0_5_0_signed`.
- **Cost.** On such a chain a client that ignores `void.nonce_tag` is refused for good. After 0.5.0's loss, the payments that wait when protocol 5 begins become void.
- **What remains** [cannot change below protocol 5](../../decisions/what-no-node-can-tell.md): a leader that lies or runs 0.7.0, and any replay after 0.5.0's loss. There 0.7.0 gives clients no tag, so a node that called their payments void would make them pay twice.
