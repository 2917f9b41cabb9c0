# The first leader under new traffic queued payments (fixed in part)

**Found by** [a benchmark](../../decisions/cost-of-the-later-fixes.md), in which up to 2% of payments were refused at first with no fault.

**Cause.** A run that kept its record showed answers of `queued`, at one node, in the first blocks of the load. Until a node has timed a block's calls, its pool counts on no more than the chain carried before, which is meant for a restart.
But the leader of the first block under traffic counted that very block, which holds only the traffic's last moments. It then took the next block for an overload, and held members to shares that it had not learned yet.
0.7.0 has the same code. How many are queued depends on where in a slot the traffic sets in.

**Fix.** Only the blocks from before the node's start set that bound.

**What remains.** One run with the fix, of four validators on a busy machine, still queued 3,697 of 204,589 payments, at two nodes or more, in the load's second and third slots. The run before the fix had queued 63, after a larger first block. All became final.
By reading, a node that has timed no call counts on half of what its probe shows, and judges each block by the size of the one before. No test shows it yet: one with a slow probe queued nothing.

**Test.** `a_small_first_block_of_traffic_makes_no_node_queue_the_next`.
