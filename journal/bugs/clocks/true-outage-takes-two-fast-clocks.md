# Two fast clocks of four set the time against a true word

**Found by** a model, testing 0.9.0 from outside. 0.8.0 did not have it.

**How it showed.** After a power cut, two clocks of four were 270 s fast. Every operator gave the true `--outage`, and a hold was released 210 s early.

**Cause.** f86c54e8 let `node vouch` accept a clock that f + 1 validators share. That closed the case of a slow clock beside a silent validator, where no quorum agrees. But the operator's figure has 5 minutes of leeway, so it fitted both groups, and the first to vouch won.

**Fix.** `TimeGuess::doubt` is the one rule. Unless a quorum's clocks are wrong, any quorum holds a right one, and a true figure fits that. So a clock that no quorum shares counts only if a quorum is heard, and the figure fits no clock that disagrees. A figure within 10 s of one clock and over 30 s from another tells them apart, and then also stops a quorum's clock.

| Option | Why not |
|---|---|
| Demand a quorum that agrees | It brings back the slow clock beside a silent validator |
| Take the group nearest to the figure | A rough figure picks either. And two fast clocks that start first have no rival |
| Always demand 10 s of a minority | A person cannot give that for an outage of hours, even where the other clocks are days off |

**Why the tests missed it.** The model of `node vouch` in `clock/tests.rs` accepted only right clocks, where it should have asked the rule. It now calls the rule for every mix of errors.

**Tests.** `two_fast_clocks_of_four_set_no_time_against_the_true_outage`, `two_fast_clocks_of_four_set_no_time_before_the_others_have_started`, and three in `clock/tests.rs`. The earlier fix's case stays as `one_slow_clock_and_one_silent_validator_hold_no_stamp_back_after_an_outage`.

**Cost.** After a long outage, the first word waits until a quorum runs, where f + 1 were enough. No block could come before that anyway. A quorum that is wrong alike by under 5 minutes still sets the time (L11).
