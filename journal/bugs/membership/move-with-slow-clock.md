# A second move, to a machine whose clock was behind, was ignored

**Found by** a model that wrote none of the code.

**How it showed.** The others kept dialing the former address, and the mover had one peer of three.

**Cause.** Announcements were ordered by the mover's wall clock.

**Fix.** A validator that meets a later announcement of its own, in its home or from a peer, signs its present address with that time plus one. The format is the same, so 0.5.0 takes it.

**Test.** `a_second_move_counts_though_the_new_machines_clock_is_behind`, in `crates/testing/sim/tests/nodes/moves.rs`.

**Cost.** None.
