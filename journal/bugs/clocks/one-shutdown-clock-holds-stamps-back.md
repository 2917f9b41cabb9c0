# After an outage, one slow clock and one silent validator hold timestamps back

**Fixed** by [the time travelling with the mark](../../decisions/time-travels-with-the-mark.md). The proof below assumes that no clock ran through the outage and that nobody is asked. The test is `one_slow_clock_and_one_silent_validator_hold_no_stamp_back_after_an_outage`. The rest describes 0.8.0.

**Found by** a model that tested [the rule for silent validators](two-slow-clocks-turn-time-back.md). 0.7.0 does not have it. One of four validators booted with the time of its shutdown, and another stayed off. Timestamps lagged by the whole outage, in two runs of two.

**Cause.** The silent validator counts as the clock nearest to the chain's time. No node can tell this case from one right clock and two that are fast.

The rule stays, since a leap ahead takes fees that cannot be undone. By reading, the lag ends when the clock is corrected or the fourth validator returns.

**Why no rule is left.** The last block has the time T. Three validators boot with the clocks T, T + 1 day and T + 1 day, and the fourth is silent. Either a day has passed and one clock is slow, or no time has passed and two are fast. Disks, clocks and messages are the same in both.

| The next stamp | Fails |
|---|---|
| T, as now | This test |
| T + 1 day | `no_stamp_jumps_to_two_clocks_of_the_three_that_are_heard`. 0.7.0 did that, and [it moved money](wrong-clocks-at-boot-charge-fees.md) |
| None | The same test, which needs blocks. One wrong clock beside one silent validator would stop the chain |

The doubt about leaps does not make the second safe, since members' calls would still read the early time.

**Test.** `one_slow_clock_and_one_silent_validator_hold_no_stamp_back_after_an_outage`.
