# A lagging follower said that a new account does not exist

A model found it, testing 0.7.0 from outside.

**Cause.** The account was looked up in the latest state before the period was compared with that state. The wait for the next block also never took a newer state.

**Fix.** A period that is not there yet is refused first, each try takes the chain afresh, and these routes, the feed, blocks and outcomes take `min_height`.

**Test.** `test_no_route_answers_for_a_height_that_the_node_lacks`.
