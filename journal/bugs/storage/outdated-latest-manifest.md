# A power cut could bring back a commit whose segment was gone

[A trial](../../runs/trial-of-syncs-and-archive.md) found this by reading, and reproduced it on a simulated disk. No real power cut met it.

Opening a store took `manifest.latest` if its unsynced runs were whole, and did not look at its other segments. Those are usually the checkpoint's, which stay.
But a staged segment can be synced by one checkpoint, be unused at the next, and be used again later. It then has no unsynced run and no checkpoint keeps it, so it is removed once it is unused.
If that removal reached the device and the newer `manifest.latest` did not, the store wrote the outdated manifest over its sound checkpoint, and failed with "segment is missing". No block was lost, but the state was.

Now a later commit counts only if all its segments open, by the same check that the store makes next.

The test is `a_power_loss_does_not_bring_back_a_commit_whose_staged_segment_has_been_removed`.
