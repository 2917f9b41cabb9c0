# Joining twice kept a new chain from starting

Found by a model that wrote none of the code. Two of four operators deleted a new home and joined again. Every node then said that vote records were lost, and that only a recovery could help.

**Cause.** A second home cannot know that the first never ran, so it never founds. That is right, but nothing named the way out.

**Fix.** `ceremony join` says that this is a second home, and so do the nodes while they know of no vote. Both name `node vouch`. Letting such homes found would let emptied founders begin the chain again.

**Test.** `second_homes_hold_up_a_founding_and_name_the_remedy`.
