# Validators exceed the budget while hundreds of others reconnect (fixed)

**Fixed** by [fixed limits](../../decisions/no-forecasts.md): the minimum machine has a factor of two to spare, and the rise was 1.6.

**How it showed.** In [the run of 1,000](../../runs/thousand-validators-again.md), 13 of 107,999 block times exceeded 2,000 ms. Blocks were full throughout.

| Block | What happened just before | Overruns | Slowest |
|---|---|---|---|
| 54 | A region of 250 was connected again | 9, on five machines that had had no fault | 2,445 ms |
| 34 | 100 killed validators started again | 1, with no fault | 2,079 ms |
| 29 | The same 100 replayed it, as the first block after their start | 3 of them | 2,314 ms |

**Cause.** A full block is sized for 75% of the slowest validator's budget. In block 54 a call cost 1.3 times as much as usual on the median validator, and 1.6 times on the slowest.
We infer that the handshakes and requests of 1,250 returning connections took each machine's six cores, but we did not profile that moment. Five validators on a machine also restarted and replayed together.

**Not tried.** Leaders could count on less for a few blocks whenever many peers connect, as they do after a stall. That may come too late for the first block, and only another run of this size could show it.

**Test.** `known_issue_full_blocks_keep_the_budget_while_hundreds_of_validators_reconnect` gives the pace's model that rise in cost. It shows that blocks do not allow for it, and would not notice cheaper handshakes. `known_issue_full_blocks_fit_a_validator_that_slows_down_for_a_moment` does the same on whole nodes.

Machines that are fast enough now have [the margin for this](replay-overruns-after-absence.md). Those of these runs were not.

**It does not need hundreds.** [When 15 of 60 returned](../../runs/trial-of-the-promises-on-60-machines.md#the-overruns), a call cost the others 47 µs in place of 30, and six of them exceeded the budget.
