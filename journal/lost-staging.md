# A restart loses staged work, and the next blocks pass the budget (open)

Found by the simulation, whose judge counts these overruns apart.

**How it shows.** A validator restarts just after it has reported its staged steps. On modelled machines the next block then takes it 2,185 ms of 666, with its wait for staging.

**Cause.** The index of staged work is in memory. The block was sized by a report that was true, and it is final whatever has happened since. Leaders go by that report for one more block.

**Why it is open.** No leader can know of the restart in time, so there are two cures.

| Cure | Why not |
|---|---|
| Keep the index on disk | It needs a new stored format that a block trusts for its roots. A lost or damaged file would still bring the overrun back. It was not built |
| Never count on staged work | Every migration would take six times as long, which is the pace of [an absent validator](long-absence.md) |

**Test.** `known_issue_a_validator_that_restarts_after_its_report_keeps_its_budget`.
