# A much slower validator overruns, and refuses clients in a migration (open)

**Found by** a model, testing 0.7.0 from outside. At 30% of the others' speed, a validator took up to 2,835 ms of 2,000 in full blocks. At a fifth, it refused reads for most of a fold.

**Cause.** A slow validator and a liar look alike, so the lowest offers are raised to half of the others' calls, and a third of their steps. A machine below that overruns, or falls ever further behind.

**Not done.** Planning for 40% of the budget would move the first limit to a fifth, and nearly halve every chain's capacity, which makes [backlogs expire](payday-backlog.md) sooner.
Serving until the node is stale would put off its refusals by a few blocks. No bound can both stop a liar and suit every machine.

In one later run at a fifth of the speed, on a busy machine, it refused 8 reads and passed its budget in six blocks, with up to 3,695 ms.

**Tests.** `known_issue_full_blocks_fit_a_validator_at_under_a_third_of_the_speed` and `known_issue_a_validator_at_a_fifth_of_the_speed_serves_throughout_a_migration`, on whole simulated nodes.
