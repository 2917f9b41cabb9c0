# A pause or a new block time threw all staged work away

**Found by** a model that read 0.9.0 (B3 of its design review). An existing test had pinned the first half.

**How it showed.** The runbook advises a pause for slow payments. After it every validator converted the rest of the ledger again, beside those payments. A change of the block time did the same, in the notice too.

**Cause.** The stager dropped its stretches unless the phase was `migrating`, which was decided when little was staged. And the step's weight was one of the terms that had to be equal.

**Fix.** A pause keeps the work, and brings it level only every 32 blocks. A new step keeps each stretch that it neither caps nor sorts into other large accounts, and the count of new registers.

**What still goes.** Turns and steps of a merge, which end with their step. A fold's stretches, if either step is under 4 million and so decides which accounts are large. A stretch with a group that outweighs the new step, which takes a step about 16 times lighter.
A new protocol in mid-migration also drops all, since it may change what a conversion does. So does the first restart after the raise to protocol 6, which rewrites the store.

**Tests.** `a_long_pause_under_traffic_and_a_restart_in_it_cost_no_work` and `a_new_block_time_costs_only_the_work_that_it_changes`.

**Cost.** Staged work keeps its disk through a pause.
