# A slow newcomer waits for staging before it has a seat

- **Found by** seed 11 of `way-back`, when the simulator first ran the real custody. No fault had hit the node.
- **How it showed.** A newcomer at half speed kept up with a migration while it waited for its seat. The only validator that was as slow went down, and blocks grew from 5 steps to 16. The newcomer then waited 928 ms for one block's staging, with a budget of 333 ms.
- **Cause.** The pace went by the reports of seated validators alone.
- **Harm.** It neither votes nor serves yet. It may be behind when its seat begins.
- **Fix.** From protocol 6 on, one who is to get a seat reports its reach too. That holds the cursor as a validator's does, but counts towards no quorum.
- **Test.** `a_slow_newcomer_keeps_its_budget_in_a_migration`.
