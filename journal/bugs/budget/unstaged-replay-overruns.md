# A validator that returned converted a whole chunk inside one replayed block

**Found** by a model, testing 0.9.0 from outside, on 100 million accounts and then on four validators.

**How it showed.** A validator with no room to stage was away from before H until after F. Its replay of H took 971 ms of 333, nearly all of it waiting for staging.

**Cause.** A validator that fell silent before H did not count for the pace, and one that did so later counted for ten blocks.

**Fix.** [An absent validator counts with what it had saved](../../decisions/pace-of-saved-work.md), and with what it converts in the rest of half the budget. That page has the cost.

**Tests.** `a_validator_that_was_down_across_h_replays_within_its_budget_and_catches_up_in_time`, and `producer/tests/pace/cases/saved.txt`.

**The script still failed in its one run,** on a machine with a load of 100. The sweep took 15 blocks. The replay of H took 445 ms, and the other 14 took 46 to 280. I did not trace that block, or run the control.
