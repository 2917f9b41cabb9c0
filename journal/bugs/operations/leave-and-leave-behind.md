# One leave to stop, a change of roster and `--leave-behind` together stopped the chain

Found by a model that wrote none of the code, on real processes, in a check of [an earlier fix](may-stop-ignores-roster-change.md).

**How it showed.** Seven validators were to become six, and one that stayed ran 0.5.0. Another got a yes, protocol 3 was passed, and it stopped. Both changes took effect with 4 of 6 voting.

**Cause.** The validator that was leaving filled the protocol's quorum of reports. The next roster was judged by its adverts, which a node with leave still sends.

**Fix.** If a protocol leaves some of the next roster behind, a validator asks the rest whether they stay, and is ready only if a quorum does. That holds for whichever change is decided later.

**Test.** `a_roster_and_a_protocol_that_leaves_one_behind_do_not_together_count_on_one_that_has_leave`, in both orders.
