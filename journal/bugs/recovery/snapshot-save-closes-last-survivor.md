# Saving a snapshot halted a last survivor that had a damaged block

**Found by** a model that tested [snapshots with blocks](guide-restore-gaps-every-feed.md) on real processes. Three of four validators were lost, and the fourth had a bad sector in a recent body. `snapshot save` made it halt, and with no peers it did not open again.

**Cause.** The save now asks for bodies, and a request that met a damaged one halted the node.

**Fix.** A peer is told that such a body is pruned, and the node logs it.

**Test.** `a_damaged_body_costs_a_snapshot_only_the_blocks_up_to_it`.

**It does open again.** The finder watched for a minute. A damaged node pauses for 2 s, and then waits 60 s for peers before it tries its own data. On real processes, a last survivor with a flipped bit reopened 62 s after its halt, and gave a snapshot once the bit was put back. `validators_that_all_report_damage_do_not_wait_for_each_other_for_ever` tests that path.
