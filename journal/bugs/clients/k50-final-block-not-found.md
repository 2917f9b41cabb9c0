# With short blocks a node could answer 404 for a final block

A model found it by reading. It was not reproduced on a network.

**Cause.** A block over 100 ahead was `not-found`, but a serving node's lag is bounded in seconds.

**Fix.** The bound is the larger of the two. The test is `a_node_with_short_blocks_may_be_more_than_a_hundred_behind`.
