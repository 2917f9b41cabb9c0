# A node that restarted in a flood took it for the usual volume (fixed)

**Found by** reading, and shown in the pool's model.

**Cause.** Shares were only in memory. A starting node learned them from its last 32 blocks, and could not tell which were full.

**Fix.** 0.8.0 kept a file of the shares, which left nodes with no blocks serving members evenly, so the busiest ones' payments expired after an outage.
Now a block's fixed limit shows which stored blocks were full, and a node with no calm one [goes by age, up to a sixth of a block for each member](../../decisions/reservations.md).

**Tests.** `a_node_that_restarts_in_a_flood_gives_it_no_larger_share`, on whole nodes, `a_new_node_lets_a_flood_delay_no_other_member`, and `no_payment_of_an_outage_expires_where_no_shares_are_known`.
