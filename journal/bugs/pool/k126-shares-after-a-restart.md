# A node that restarted in a flood took it for the usual volume (fixed in part)

**Found by** reading, and shown in the pool's model.

**Cause.** Shares were only in memory. A starting node learned them from its last 32 blocks, and could not tell which were full.

**Fix.** While blocks are full, a node stores its shares every nine blocks, in the file `shares`. A start takes those, and learns only from the calm blocks after them. A damaged or old record is ignored.

**What is open.** A node that has fetched the state has no blocks and no record. One such node of four delays nobody in a flood.
But if all nodes are like that after a long outage, they serve members evenly, and the busiest ones' queued payments expire. A node could fetch the last blocks from its peers. That was not built, and would not help where all have lost them.

**Tests.** `a_node_that_restarts_in_a_flood_gives_it_no_larger_share`, in the model and on whole nodes, `a_new_node_lets_a_flood_delay_no_other_member`, and `known_issue_no_payment_of_an_outage_expires_where_no_shares_are_known`.
