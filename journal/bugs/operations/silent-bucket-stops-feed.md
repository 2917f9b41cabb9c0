# Two unanswered requests to the bucket stopped the live feed

**Found** by a model, testing 0.7.0 from outside. The feed came back after 598 s.

**Cause.** Reads of the archive took the feed's two turns, and had ten minutes each.

**Fix.** Reads of pruned blocks have turns of their own. A read or a listing fails after 10 s with no progress. Uploads keep their ten minutes, since they show no progress.

**Test.** `test_reads_of_a_silent_bucket_are_refused_and_hold_up_no_others`. The script and its control hold.

**Cost.** An archive that needs over 10 s for its first byte cannot be read.
