# Blocks fetched beside a state could leave it no room

**Found by** a model that wrote none of the code, as a lead from reading. It was shown in a test, and not on processes.

**Cause.** The history may take a quarter of the free disk, and was pruned only while blocks came. If those came before the state, they kept a quarter of the room that the state was about to need. The manual asks for room for one state.

**Fix.** The history is pruned every second until the state has come.

**Test.** `blocks_that_came_before_the_state_give_way_as_it_fills_the_disk`, in `crates/node/chain/tests/chain/download.rs`.

**Cost.** None. Those blocks would have been pruned at the first commit.
