# A resumed `snapshot save` kept damaged pages

A model that wrote none of the code read this from the code, and a test then showed it: a byte that changed between the two runs was in the finished snapshot, and the save succeeded.

**Cause.** The download skips every subtree whose hash it has, and never read those pages again.

**Fix.** A resumed save first checks what it has, and starts again from nothing if that is damaged.

**Test.** `an_interrupted_save_keeps_nothing_that_has_been_damaged_since`. The cost is one read of the part already saved, on each attempt.
