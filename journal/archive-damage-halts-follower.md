# A read of a damaged archive halted its follower

Found by a model that wrote none of the code. One bit flipped in a finished archive, and a client asked for that block.

**Cause.** Damage in an archive was a fault of the node, wherever it showed. The node's own old blocks [had been cured of that](old-history-damage-wipes-node.md).

**Fix.** A read logs it, and the block counts as pruned. `snapshot status` still fails such an archive, and one that cannot be opened still stops the start.

**Test.** `a_flipped_bit_in_an_archive_makes_its_block_pruned`, in `crates/chain/tests/chain/archive.rs`.
