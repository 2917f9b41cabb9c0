# One flipped bit made a follower deny final payments

A model found it, testing 0.7.0 from outside.

**Cause.** fjall takes damage in any journal for its torn end, and drops the rest of that file. The list of runs survived in the next journal, and the lack of a key counted as proof.

**Fix.** Every write leaves a numbered mark in all four keyspaces. At opening, each run is cut down to what it had before the first lost mark, and a new run reads the blocks again.

**Test.** `a_keyspace_that_has_lost_a_stretch_of_writes_costs_only_the_blocks_from_there_on`.

**Cost.** Four small records for each write, and a scan of all marks and stamps at each start. Neither was timed.

**What remains.** What 0.7.0 wrote has no marks, and is checked only by its stamps. Damage that a table shows only after the opening is refused, but not mended.
