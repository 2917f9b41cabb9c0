# A lying leader forces overruns in its turns (open)

Found by the simulation, where blocks that claimed too many steps stopped the chain for 56 s.

**Cause.** A block may take all the steps that the rules allow, whatever validators have reported, and none refuses it, since their verdicts would differ. One that claims more is run to that limit before it is refused.

**Not fixed.** No attempt was made in this change.

**Tests.** `known_issue_a_block_that_ignores_the_reports_is_judged_within_the_budget` and `known_issue_a_block_that_claims_too_many_steps_is_refused_within_the_budget` in `crates/node/tests/node/staging/overruns.rs`, expected to fail. On modelled costs the verdicts take about three and two times the budget.
