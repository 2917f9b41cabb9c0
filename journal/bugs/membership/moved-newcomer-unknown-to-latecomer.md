# A move was dropped by a validator that did not know the mover yet

**Found by** a model that wrote none of the code.

**How it showed.** A newcomer moved, and then a founder lost its disk. The founder dialed the newcomer's address on chain for ever, and could not vote without its answer.

**Cause.** Peers sent their announcements once, before the founder had learnt of the newcomer.

**Fix.** A validator remembers who sent it a stranger's announcement, and asks them again, with an empty list, when its own peers change. It also asks each peer once after a start, since a peer that missed a quick restart counts it as told.
0.5.0 ignores that question, but a mover also dials whoever it lacks.

**Test.** `a_founder_that_lost_its_disks_learns_where_a_newcomer_has_moved`, in `crates/testing/sim/tests/nodes/moves.rs`.

**Cost.** None.

**Not chosen.** Keeping strangers' announcements needs a bound, which one liar could fill. Sending all at intervals grows with the square of the validators.
