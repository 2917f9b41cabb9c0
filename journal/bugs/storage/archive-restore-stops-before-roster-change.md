# A restore failed on an archive that began just before a change of validators

**Found by** a model, on real processes. The archive began at block 111, the validators changed at 163, and the restore from block 110 missed "blocks 63 to 110".

**Cause.** Tracing an epoch's end back demanded a whole window of 100 headers, also below the node's own height.

**Fix.** An archive gives the part of a window that it has, and the trace demands only what it needs.

**Test.** `a_replay_through_a_change_of_validators_needs_no_block_before_its_start`.
