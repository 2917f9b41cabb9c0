# What clients still cannot know (K45, K47, K58)

Models found these by reading.

**K45.** A client checks no seal, so one liar can give it a later checkpoint, which honest nodes refuse. [A lower one](k45-checkpoint-set-back.md) is no longer taken.

Dropping a checkpoint that the other nodes refuse would trade that refusal for a wrong answer. Nodes that were restored from before a change of validators refuse a true one in just the same way.

The 409 for a seal that a node cannot verify added no power: a liar could always give a checkpoint with no seal. A node cannot tell a forgery from a seal of validators that it has not heard of, so only the client can close this.

A fix needs the client to verify seals and handovers, or a second node to confirm each checkpoint before its answer counts. The second would make every read wait for two nodes. Neither was built.

**K47.** No fix is possible. A reader of the successor and a reader of the replaced chain both send `from=500`, and the first must get a page.
Every answer names its chain, which both clients and the mirror check.

**K58.** No fix is possible. After a loss, the client remembers a height above that of every node that answers. The dead URL may have shown it a lost block, or its own new payment on the new branch.
The first case needs an answer and the second a refusal. `test_a_client_reads_its_own_payment_after_a_loss_though_the_node_that_showed_it_is_down` is the second.
