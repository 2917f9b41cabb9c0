# One dead URL kept the Python client from finding an old payment

Found by a model that wrote none of the code. `settle` said `Unknown` at every try, though three nodes of four held the block that ran the payment.

**Cause.** The search begins 100 blocks before the expiry. Where the live nodes had pruned that block, it waited for the dead one until its time was up.

**Fix.** It first asks each node once for each block, and only then waits for those that too few confirmed.

**Test.** `test_a_node_that_is_down_does_not_stop_a_search_at_a_pruned_block` in `clients/python/tests`.
