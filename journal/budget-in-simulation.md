# Seeds of the simulation pass the budget (open)

Found by the simulation, in about one seed in 400.

**How it shows.** In a fold, a validator that no fault has hit spends up to 2.8 times its budget, nearly all in the sweep. Of 33 seeds that had failed on earlier commits, 24 still did early in the work on 0.6.0.

**Cause, by reading.** The bound on liars raises a slow validator's report, so it sweeps unstaged steps while its stager works on large accounts. No seed was traced.

**Not fixed.** No attempt was made in this change.

**Test.** `known_issue_every_seed_keeps_the_budget` in `crates/sim/tests/overruns.rs`, expected to fail. Any change to a node shifts the seeds: two of ten stopped failing within one commit. So it runs twelve until one fails. If it ever passes, run some thousands of new seeds before believing it.
