# What clients still cannot know (K45 to K48, K55, K58; open)

Models found these by reading, but for K46.

**K45.** A client checks no seal, so one liar can give it a later checkpoint, which honest nodes refuse. [A lower one](k45-checkpoint-set-back.md) is no longer taken.

Dropping a checkpoint that the other nodes refuse would trade that refusal for a wrong answer. Nodes that were restored from before a change of validators refuse a true one in just the same way.

The 409 for a seal that a node cannot verify added no power: a liar could always give a checkpoint with no seal. A node cannot tell a forgery from a seal of validators that it has not heard of, so only the client can close this.

**K46.** It is [fixed](k46-old-answer-after-a-pause.md).

**K47.** A bare height names no chain, so no node can refuse it. Every answer names its chain, which both clients and the mirror check.

**K48.** Blocks before protocol 4 have no postings, and those protocols are frozen. A node cannot know what a conversion means to a copy that applies calls' texts.

**K55.** A call's index counts the conversions before it, so the feed cannot pass an account whose conversion is unknown. Listing it later would change stored cursors.

With a member's certificate the index counts only the member's own conversions, so that feed now passes others' parked accounts. The test is `a_member_does_not_wait_for_the_repair_of_anothers_account`. An operator's feed and the index of statements still wait.

**K58.** After a loss, a dead URL may be the one that showed the client its own new payment. `test_a_client_reads_its_own_payment_after_a_loss_though_the_node_that_showed_it_is_down` shows the wrong read that going on would give.
