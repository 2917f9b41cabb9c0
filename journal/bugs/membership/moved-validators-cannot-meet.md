# Validators that had moved could not meet after a restart

**Found by** a model that wrote none of the code.

**How it showed.** Three of four had moved, and all lost power. With the fourth off, each had no peer. If all four moved in turn, the last was never found.

**Cause.** Announced addresses were kept only in memory. A mover also stopped dialing as soon as it had one peer, so one that had missed two moves was never reached.

**Fix.** Each validator stores the announcements in the file `moves`. A mover that lacks a peer dials everybody for 3 s in every 6: without the pause, dials from both ends can collide for ever.

**Test.** `validators_that_have_all_moved_meet_again_after_a_loss_of_power` and `a_validator_that_missed_two_moves_is_found_while_the_only_one_that_stayed_is_down`, in `crates/testing/sim/tests/nodes/moves.rs`.

**Cost.** A new file in the home, written whenever a mover starts. A restart no longer forgets an announcement, so a validator that drops its `address` setting is warned, and dials its peers itself.
