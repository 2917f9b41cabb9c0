# What clients still cannot know (K45 to K48, K55, K58; open)

Models found these by reading, but for K46.

**K45.** A client checks no seal, so one liar can replace its checkpoint. A lower one loses the protection, and a forged one has honest nodes refuse.

The 409 for a seal that a node cannot verify added no power: a liar could always give a checkpoint with no seal. A node cannot tell a forgery from a seal of validators that it has not heard of, so only the client can close this.

**K46.** A node does not notice its own short pause. It answers at its old height until it is stale, and `min_height` or a checkpoint makes it wait. No fix was tried, and nor was a suspend.

**K47.** A bare height names no chain, so no node can refuse it. Every answer names its chain, which both clients and the mirror check.

**K48.** Blocks before protocol 4 have no postings, and those protocols are frozen. A node cannot know what a conversion means to a copy that applies calls' texts.

**K55.** A call's index counts the conversions before it, so the feed cannot pass an account whose conversion is unknown. Listing it later would change stored cursors.

**K58.** After a loss, a dead URL may be the one that showed the client its own new payment. `test_a_client_reads_its_own_payment_after_a_loss_though_the_node_that_showed_it_is_down` shows the wrong read that going on would give.
