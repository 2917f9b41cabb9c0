# A follower that had lost its disk blocked the draft

**Found by** a model, testing 0.9.0 from outside. 0.8.0 did not have it.

**How it showed.** The manual says to name every node. An empty follower answered "catching up" for ever, so every draft exited with 4.

**Cause.** Since 9129318a a follower takes no state without a quorum's answer, which keeps it off abandoned branches. The quorum waited for the recovery, and the draft for the follower's state.

**Fix.** A follower without a state testifies that it has none, in any epoch, with the highest block that it knows to be final. If blocks have outlived its state, the draft compares the last of them with the chain. A validator without a state is still waited for, since it can fetch one from a stopped chain and may hold votes.

**Test.** `a_follower_that_lost_its_disk_holds_up_no_draft_in_any_epoch`. The rule for followers is untouched, and so are its tests in `branches.rs` and `races.rs`.

**Cost.** None was found.
