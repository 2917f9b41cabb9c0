# A crash of all at an epoch's last block left the chain stopped

**Found by** a model that wrote none of the code.

**How it showed.** All validators were killed after consensus had written that block, and before it had written the seal. After the start they all stayed one block short.

**Cause.** The node takes an epoch's last block only with its seal. Delivery looked for the seal once, a moment before the library recovered it from the vote record, and the node then waited for a peer to have it.

**Fix.** While the node has not taken a block that came without a seal, delivery asks the library again each second, and offers the block with the seal once there is one.

**Test.** `a_crash_of_all_between_an_epochs_last_block_and_its_seal_stops_nothing`, in `crates/testing/sim/tests/nodes/rosters.rs`, which stalls the seals' partition.

**Cost.** None for a block that has its seal.
