# A validator without the time counted as voting

**Found by** a model, testing 0.9.0 from outside. 0.8.0 did not have it.

**How it showed.** Two steady clocks had drifted 8 s, one each way. A third validator rebooted, took no time and withheld every vote. It passed `/readyz` and `node ready`, and `may-stop` let the fourth stop. Five blocks came in 50 block times.

**Cause.** f86c54e8 made a booted validator wait for f + 1 steady clocks that agree, so that f false ones give it no time. That added a way not to vote which no report asked about. Peers counted its votes to nullify. And the fallback for a stamp that the chain waits for let it vote blind after all.

**Fix.** `Voting::is_dependable` now asks for the time, and `is_voting` rests on it, so all four reports do. Peers leave out a validator whose clock is only a guess. The fallback needs a steady clock. A validator also takes its own wall clock if f + 1 steady clocks are on either side of it.

**Rejected.** Clamping a wrong wall clock into that range would always give a time. But with four wrong clocks of seven, it makes a fifth out of a right one.

**Tests.** `nothing_counts_on_a_validator_that_does_not_know_the_time` and `a_rebooted_validator_whose_clock_lies_between_the_others_takes_a_seat_in_the_quorum`. The earlier fix's case stays as `f_false_steady_clocks_give_no_validator_its_time`.

**Cost.** A chain that needs a validator without the time now stops until its operator accepts a clock, as its notice asks. It used to limp.
