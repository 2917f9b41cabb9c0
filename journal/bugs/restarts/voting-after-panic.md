# A validator said that it voted after consensus had panicked

**Found by** a model that wrote none of the code, by reading.

**Cause.** The panic's handler pauses for 2 to 60 s before it starts the node again, and did not tell the node.

**Fix.** It has the node stand down: that stops signing, tells its peers, and answers as halted with the reason.

**Test.** `a_validator_that_stands_down_says_so_at_once_and_its_peers_stop_counting_it`, in `crates/testing/sim/tests/nodes/leave.rs`. No test makes the library panic in a real process.

**Cost.** The node refuses clients during that pause.
