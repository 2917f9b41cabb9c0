# A node that restarts in a flood takes it for the usual volume (open)

**Found by** reading, and shown in the pool's model.

**Cause.** Shares are in memory. A starting node learns them from its last 32 blocks, and cannot tell which were full. A node with no blocks knows none.

**Not tried.** Storing the shares, or asking peers for them.

**Test.** `known_issue_a_node_that_restarts_in_a_flood_gives_it_no_larger_share`.
