# What clients still cannot know (K45, K47, K58)

Models found these by reading.

**K45.** Fixed: a checkpoint counts only [once the deciding nodes have given it](../../decisions/reads-need-agreement.md). Before, one liar could give a later one, which honest nodes refused.
Dropping a checkpoint that the other nodes refuse would have traded that refusal for a wrong answer, since nodes that were restored from before a change of validators refuse a true one in the same way.

**K47.** No fix is possible. A reader of the successor and a reader of the replaced chain both send `from=500`, and the first must get a page.
Every answer names its chain, which both clients and the mirror check.

**K58.** No fix is possible. After a loss, the client remembers a height above that of every node that answers. The dead URL may have shown it a lost block, or its own new payment on the new branch.
The first case needs an answer and the second a refusal. `test_a_client_reads_its_own_payment_after_a_loss_though_the_node_that_showed_it_is_down` is the second.
