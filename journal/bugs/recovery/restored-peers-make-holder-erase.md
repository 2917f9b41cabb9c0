# The only holder of some blocks erased them on its peers' word

**Found by** a model that wrote none of the code.

**How it showed.** Three validators were restored from a backup. The fourth held the later blocks, and had one flipped bit in its state. It dropped its data, and no node had those blocks any more.

**Cause.** It took the peers' tip as proof that they could replace its data. A restored node gives the highest block that it ever held.

**Fix.** [The blocks stay](../../decisions/no-block-is-erased.md) in any case. That alone left a deadlock: the peers needed its blocks, and it needed their state. So it gives up its state only once over a third of the peers
offer one at its height, and it hands out its blocks while it waits, and while it has no state.

**Tests.** `the_only_holder_of_some_blocks_keeps_its_damaged_state_and_hands_them_out` in `crates/testing/sim/tests/nodes/restores.rs`, and `a_node_without_a_state_serves_its_blocks_and_vouches_for_nothing_else` in `crates/node/chain/tests/chain/mending.rs`.
