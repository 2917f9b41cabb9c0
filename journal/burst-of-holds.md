# A burst of holds passes the budget (open)

Found by a model that wrote none of the code, on 0.5.0.

**How it shows.** With no fault and no upgrade, 28,000 holds beside 3,000 transfers a second took 2,041 to 2,417 ms of 2,000. It needs a slow disk.

**Cause, by reading.** A block is sized by earlier, cheaper calls. The leader's deadline covers only running them, and the commit grew from 70 to 830 ms.

**Not fixed.** To try: have the leader count the pages that its calls dirty, and stop once running and the predicted commit reach the target.

**Test.** `known_issue_a_burst_of_calls_that_write_more_keeps_the_budget` in `crates/producer/tests/pace/main.rs`, expected to fail. The modelled block takes 122% of the budget. The same burst with the usual commit keeps it.
