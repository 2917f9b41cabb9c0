# A validator that missed a removal waited for a quorum of the old roster

**Found by** a model that wrote none of the code.

**How it showed.** Seven validators became four while one was down. It came back first after a loss of power, and waited for ever for four answers from three peers, without a word.

**Cause.** The number of answers was taken once, from the node's own old state, and no blocks were fetched during the wait.

**Fix.** Each round takes the quorum from the latest proven term, and counts only that term's validators. The wait returns to fetching blocks, and a `waiting:` line says whom the node needs.

**Test.** `a_validator_that_missed_a_removal_waits_only_for_a_quorum_of_those_who_stay`, in `crates/testing/sim/tests/nodes/rosters.rs`.

**Cost.** None.
