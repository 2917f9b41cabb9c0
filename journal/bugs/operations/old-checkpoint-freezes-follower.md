# One query froze a follower's whole API while its bucket was silent

**Found** by a model, testing 0.7.0 from outside. The client's checkpoint named a block that only the archive had.

**Cause.** Its header was read on the serving thread, through a history that falls back on the bucket.

**Fix.** That thread reads only the node's own disks. The archive is still asked, but in [turns of its own](silent-bucket-stops-feed.md), so such a client gets a retryable refusal while the bucket is silent.

**Test.** `test_reads_of_a_silent_bucket_are_refused_and_hold_up_no_others`. The script and its control hold.
