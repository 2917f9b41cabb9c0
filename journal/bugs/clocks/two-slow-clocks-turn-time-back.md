# Two wrong clocks of four moved timestamps by a day when a third validator restarted

**Found by** a model, testing [an earlier fix](wrong-clocks-at-boot-charge-fees.md) on real processes.

**How it showed.** Two validators booted a day behind, and a third was restarted with leave. Timestamps went back a day, and stayed there after NTP had corrected every clock. They jumped ahead if the two were fast and another was 2 s slow.

**Cause.** Each direction had its own clause for a silent validator. Backwards it counted as agreeing. Forwards it did so once the one dissenting clock was a millisecond behind the parent.

**Fix.** One rule: a silent validator counts as showing the heard clock that is nearest to the chain's time. A right clock is heard unless a quorum is wrong, so silence never takes the chain further than to it. A stamp also returns only to the time that a quorum has not passed.

**Tests.** `clock/tests.rs` runs every mix of six errors and of silences for 4 and 7 validators, with fewer than a quorum wrong. The simulator has `two_clocks_that_booted_wrong_move_no_stamp_while_another_validator_restarts`.

**Cost and limit.** After an outage that no process saw, the nearest clock can be a slow one. Stamps then lag until it is corrected or the silent validator returns. They are never early.

**Not chosen.** Never counting a silent validator brings back [an earlier bug](one-slow-clock-holds-stamps-back.md). Simply following the nearest clock lets one liar draw the chain ahead step by step.
The check for [old blocks](../restarts/cure-counts-founders-clocks.md) must not depend on the stamp that it judges, so it goes by the heard clocks alone.
