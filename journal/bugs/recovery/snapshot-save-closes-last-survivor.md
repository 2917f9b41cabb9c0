# Saving a snapshot halted a last survivor that had a damaged block

**Found by** a model that tested [snapshots with blocks](guide-restore-gaps-every-feed.md) on real processes. Three of four validators were lost, and the fourth had a bad sector in a recent body. `snapshot save` made it halt, and with no peers it did not open again.

**Cause.** The save now asks for bodies, and a request that met a damaged one halted the node.

**Fix.** A peer is told that such a body is pruned, and the node logs it.

**Test.** `a_damaged_body_costs_a_snapshot_only_the_blocks_up_to_it`.

**Not traced.** Why the halted node did not try its own data again within the minute that was watched.
