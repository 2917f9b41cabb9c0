# A restore left an abandoned branch's comparison of owners

**Found by** a model that wrote none of the code, on real processes. A follower had run an untried upgrade that an accepted loss gave up, and was restored from the live chain.

- If its comparison had not ended, it and that of the repeated upgrade were started again every second: 296 threads and 5.9 GiB at 600,000 accounts. This came with resuming comparisons, and was never released.
- If it had ended, its result stood for the live upgrade once the node lacked that header. With a history archive, a member's feed then got another member's payment.

**Cause.** `owners/` goes by heights and decisions' numbers, which a new branch uses again.

**Fix.** A restore removes the states that are kept for blocks after the snapshot. If the snapshot shows a loss that is new to the home, it also removes every state and result above the last kept block.

**Test.** `a_restore_forgets_only_the_comparisons_of_blocks_that_it_gives_up`.

**Limit.** A snapshot from before the loss shows none, so a finished result stays until the node compares that decision's upgrade itself. By reading, the second fault then remains if it fetches its state past that upgrade. The guide advises a new home after a loss.

**Replaced.** Nothing writes or clears `owners/` any more. After any accepted loss, a file on a later block counts only if that block's header has the hash that the file names, which also ends the limit. The test is `a_file_that_may_be_of_an_abandoned_branch_counts_only_with_its_blocks_header`.
