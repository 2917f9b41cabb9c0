# A new disk left a gap in the archive

Found by a model that wrote none of the code, on 0.7.0. A follower that returned with empty folders skipped all but the last 64 MiB of what it had missed (K61).

**Cause.** The archiver stepped over what its own node lacked.

**Fix.** That of [restore-leaves-archive-gap](restore-leaves-archive-gap.md).

**Test.** `peers_fill_as_much_of_a_gap_as_they_have_and_the_rest_is_counted`.

**Cost.** None beyond that fix's.
