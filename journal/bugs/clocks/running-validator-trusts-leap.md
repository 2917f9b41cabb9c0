# The one validator that had not rebooted trusted a false leap

**Found by** a model, on real processes. All four wall clocks were set a year ahead, and three machines rebooted. Those doubted the leap, and the fourth charged next year's fees.

**Cause.** Its steady clock jumped to its wall clock, since a quorum agreed with that. It still counted as a clock that had run through the leap.

**Fix.** A clock that jumps ahead by a leap confirms nothing, unless its operator has accepted it.

**Test.** `a_validator_that_ran_on_believes_no_leap_that_its_own_clock_has_followed`.

**Cost.** None is known. A slow clock that is corrected to trusted timestamps counts again at once.
