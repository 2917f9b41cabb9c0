# State sync kept the discarded state open, and filled the disk

**Found by** a model that wrote none of the code.

**How it showed.** On a disk with room for 1.7 states, a validator removed its old state to make room. The files stayed open, the disk filled, and the node halted.

**Cause.** The pool's owner held the old state until the new one had come.

**Fix.** Giving up the state has the owner drop it, and waits for that.

**Test.** `a_state_that_is_given_up_for_lack_of_room_is_not_kept_open_and_the_blocks_stay`, in `crates/testing/sim/tests/nodes/backlog.rs`. The simulated disk now counts files that are removed but open.
