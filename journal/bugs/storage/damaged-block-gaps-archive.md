# A flipped bit left a gap in the archive

Found by a model that wrote none of the code, on 0.7.0. A block that was damaged during an outage of the bucket was never archived.

**Cause.** It counted as pruned, and the archiver stepped over it.

**Fix.** That of [restore-leaves-archive-gap](restore-leaves-archive-gap.md).

**Test.** `a_block_that_was_damaged_while_it_waited_is_archived_from_a_peer`.

**Cost.** None beyond that fix's.
