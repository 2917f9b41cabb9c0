# Two fast clocks at a boot left every validator following its wall clock

**Found by** a model, on real processes.

**How it showed.** All four booted, two of them a minute fast. Forty blocks later three wall clocks were set an hour ahead, and timestamps jumped at once.

**Cause.** A clock followed its wall clock until a quorum's clocks agreed with a block, which never happened.

**Fix.** That ends with the first new block. Until a quorum agrees, a clock then takes only a correction that no quorum's clocks contradict.

**Tests.** `right_stamps_stay_right_through_silences_restarts_and_wall_clocks_that_are_set`, and in the simulator `wall_clocks_that_are_set_move_no_stamp_though_two_have_been_fast_since_a_power_cut`.

**Cost.** Two cases now need `node accept-clock`, where NTP was enough: a quorum that boots with different wrong clocks and makes a block, and slow clocks that hold the stamps back and whose processes restart before the correction. No node can tell the first from this bug.

**Not chosen.** Settling each clock that is near a new block would settle two slow ones after a power cut, since stamps follow those, and NTP could no longer correct them.
