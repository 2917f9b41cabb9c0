# Two clocks that were wrong at a boot moved money

**Found** by a model, testing 0.7.0 from outside. This also covers `wrong-clocks-at-boot-expire-holds`.

**Cause.** A new clock ignored corrections, and two of three clocks counted as a quorum's time.

**Fix.** A clock follows its wall clock until a block confirms a time. A stamp jumps only as far as a quorum has come, and `accept-clock` stores its time. So a slow clock can hold stamps back while other validators are down. A whole quorum that boots wrong still moves them (K32).

**Tests.** Four in `sim/tests/nodes/clocks.rs`. Its script was not run again, the tests were not run without the fix, and the cost was not timed.

What was left open ended when [the time began to travel with the mark](../../decisions/time-travels-with-the-mark.md).
