# The first leader under new traffic queued payments

**Found by** [a benchmark](../../runs/cost-of-the-later-fixes.md), in which up to 2% of payments were refused at first with no fault.

**Cause.** A run that kept its record showed answers of `queued`, at one node, in the first blocks of the load. Until a node has timed a block's calls, its pool counts on no more than the chain carried before, which is meant for a restart.
But the leader of the first block under traffic counted that very block, which holds only the traffic's last moments. It then took the next block for an overload, and held members to shares that it had not learned yet.
0.7.0 has the same code. How many are queued depends on where in a slot the traffic sets in.

**Fix.** Only the blocks from before the node's start set that bound.

**A second cause.** One run with the fix, of four validators on a busy machine, still queued 3,697 of 204,589 payments, at two nodes or more, in the load's second and third slots. The run before the fix had queued 63, after a larger first block. All became final.
A node that has timed no call counts on half of what its probe shows, and it took a block of that size for full. It now judges a block by the size that it was planned for.
Traffic beyond what a cold probe shows is still queued, since it does wait.

**Tests.** `a_small_first_block_of_traffic_makes_no_node_queue_the_next` and `a_first_block_with_room_to_spare_makes_no_node_queue_the_next`.
