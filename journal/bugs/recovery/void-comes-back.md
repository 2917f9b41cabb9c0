# A later outage made new payments void

Found by two models that wrote none of the code, on real processes. [The rule on void transactions](expired-runs-after-accepted-loss.md) had caused it, and no release has it.

- **How it showed.** Once the chain had passed the void heights, `/v1/status` gave no tag, so clients signed without one. After an outage of 100 block times their accepted payments expired, in empty blocks.
- **Cause.** The bound counts every slot that was missed since the loss, also on the new branch. So an outage can raise it above the tip again.
- **Fix.** After a loss the status always gives the tag.
- **Test.** `a_payment_that_is_signed_as_nodes_say_runs_through_a_later_outage`.
- **Cost.** The tag is for good. A client that ignores it is shut out again by an outage that is longer than the time since the void heights were passed.
- **Not taken.** Fixing the bound by the stamp of an early block of the branch would end it for good. But voters must agree on it, and one that has fetched a later state lacks that block.
