# A restore of a damaged follower listed its archive once for every height

**Found by** a model that wrote none of the code, on real processes. With an archive that began at block 593, it made 596 listings.

**Cause.** When the whole history had been set aside, the search for the next block moved on by one height.

**Fix.** It moves on to the next file that was set aside, or to their end.

**Test.** `a_history_that_was_set_aside_passes_the_heights_before_its_archive_at_once`.
