# The next roster hung up on the only holders of an epoch's last blocks

**Found by** a model that wrote none of the code.

**How it showed.** A quorum of leavers finished an epoch while the next roster was down. That roster returned, learnt the handover before it had the blocks, and stayed `syncing` through every restart.

**Cause.** A node that knew a later epoch than its state's connected only to that epoch's validators and its configured peers.

**Fix.** It also connects to the epoch before the latest. Earlier ones are not needed, since a quorum of that epoch ran all their blocks. The handover's last block counts as final, so it is sought on every peer.

**Test.** `the_next_roster_fetches_an_epochs_last_blocks_from_those_who_left`, in `crates/testing/sim/tests/nodes/rosters.rs`. The script is a race, and held once on 0.5.0; the test stores the handover first.

**Cost.** A node that is catching up dials validators that may be gone.

**The script** runs with `BEHIND=6`: a change lapses if the next roster has been down for the 25 blocks of its default.
