# A removed validator never got a yes from `node may-stop`

**Found by** a model that wrote none of the code. For good after its removal, the answer was "it cannot tell yet who votes". A script that waited for the yes hung.

**Cause.** A node without a seat hears no votes, and the command had no other case.

**Fix.** The command asks such a node for leave. It gets it if neither its state, nor the latest handover, nor a pending change gives it a seat, and its epoch has a block. Until that block, those who left may be the only holders of the last ones.
The answer is in the new field `leave` of `POST /v1/node/leave`.

**Test.** `one_that_has_left_may_stop_once_the_new_roster_has_made_a_block` in `crates/node/tests/node/leave.rs`.

**What it does not cover.** One that was off at its removal, and comes back after its peers have dropped it, never sees that block. It still gets a no.
