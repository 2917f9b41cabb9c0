# `calibrate` assumed a budget of two seconds

Found by a model that followed the runbook. On a chain with a budget of 666 ms, the command gave a block weight of 885 million against a required 444 million. The right figure was 295 million.

**Cause.** `--budget` had a default, and the operator had to do the comparison by hand.

**Fix.** There is no default. `--snapshot` reads the budget and the block weight from the chain, and the command exits with 3 if the machine is too slow. With neither option it gives a weight a second, and no block weight.
Making an option required lost, since the bare command is still a useful speed test.

**Tests.** `the_budget_is_the_chains_and_never_assumed`, `a_machine_half_as_fast_as_the_table_carries_half_the_weight`.
