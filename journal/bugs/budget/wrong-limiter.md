# The status named the wrong limit on the pace, or none

**How it showed.** `held_by` named one of four equal validators, and was empty at H + 3 beside one at half speed.

**Cause.** It compared offers. A validator that is 2% slower has no reserve while the others pile up steps, so its offer stays far below theirs. And a name took four of five blocks, of which H showed nothing, since it took only the floor.
This comes from reading the code. The run with the empty name was not traced.

**Fix.** A validator is named only if its rate or its offer is well below what the median keeps up, on average, and it has limited two blocks. The same function names the ceiling, the allowance, or a validator that is catching up.

**Tests.** `none_of_four_equal_machines_is_named_and_one_at_half_speed_soon_is`, `a_validator_at_half_speed_keeps_its_budget_is_named_…` and `the_allowance_is_named_…`.
