# A leader took more steps that cannot be staged than a returning validator could run

- **Found by** seed 21 of `way-back`, in `a_few_seeds_keep_every_promise_across_returns`. A validator at half speed had restarted a second earlier, and spent 378 ms of 333 on a block whose sweep took the others 182 ms.
- **Cause,** from the log's times and the code. The block had three steps that were not staged. A validator that is away makes no offer, so the leader went by the fast ones alone, and could spend three quarters of its budget on such steps.
- **Fix.** Beyond the first, steps that nobody can stage get a quarter of the budget. An absent validator that is over four times slower can still overrun, and so can [a single step](step-that-cannot-be-staged.md).
- **Tests.** That one, unchanged, and `steps_that_nobody_can_stage_leave_room_for_an_absent_validator_at_half_speed`.
- **Cost.** By those shares, a retry of parked items or a deletion of cells may take three times as many blocks. It was not timed.
- **Wrong guess.** That the new rules for words had caused it. The test came to that seed because no earlier one had a return before the end of its sweep.
