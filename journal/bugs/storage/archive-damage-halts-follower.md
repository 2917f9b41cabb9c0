# A read of a damaged archive halted its follower

Found by a model that wrote none of the code. One bit flipped in a finished archive, and a client asked for that block.

**Cause.** Damage in an archive was a fault of the node, wherever it showed. The node's own old blocks [had been cured of that](old-history-damage-wipes-node.md).

**Fix.** A read logs it, and the block counts as pruned. `snapshot status` still fails such an archive.
At first one that could not be opened still stopped every start, which another such model showed by cutting ten bytes off a file. That is logged and passed over too.

**Test.** `a_flipped_bit_in_an_archive_makes_its_block_pruned`, in `crates/node/chain/tests/chain/archive.rs`. `a_damaged_archive_is_no_reason_to_discard_the_state` had demanded the halt. It now demands that the node keeps its state and goes on, and that the archive fails its check.
