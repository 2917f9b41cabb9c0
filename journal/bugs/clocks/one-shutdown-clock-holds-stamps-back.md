# After an outage, one slow clock and one silent validator hold timestamps back (open)

**Found by** a model that tested [the rule for silent validators](two-slow-clocks-turn-time-back.md). 0.7.0 does not have it. One of four validators booted with the time of its shutdown, and another stayed off. Timestamps lagged by the whole outage, in two runs of two.

**Cause.** The silent validator counts as the clock nearest to the chain's time. No node can tell this case from one right clock and two that are fast.

The rule stays, since a leap ahead takes fees that cannot be undone. By reading, the lag ends when the clock is corrected or the fourth validator returns.

**Test.** `known_issue_one_slow_clock_and_one_silent_validator_hold_no_stamp_back_after_an_outage`.
