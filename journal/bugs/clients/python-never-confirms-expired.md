# Python's `settle` said `Unknown` for ever of an expired payment

**Found by** a model that wrote none of the code, on 0.5.0. One node had held the payment and said `expired`, the other truthfully said `unknown`, and the rest were down.

**Cause.** The confirmation of a status waited for the nodes that were down, and its failure skipped the search of the blocks.

**Fix.** Each node is asked for the status once. Past the expiry, the blocks decide whatever is not confirmed.

**Test.** `test_the_blocks_confirm_an_expiry_that_one_node_knows_of` in `clients/python/tests`.
