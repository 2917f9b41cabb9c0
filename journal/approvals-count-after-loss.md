# After an accepted loss, approvals from the lost blocks counted again

A model that wrote none of the code suspected it, by reading. It was then shown on real processes.

- **How it showed.** An operators' call was decided in blocks that were given up, and the operators decided it afresh. `upgrade submit` with the old approvals decided it once more. Likewise an old cancellation names a number that another upgrade can get.
- **Cause.** A decision voids the motions that were drafted before it, by their sequence numbers. Those are used again after a loss, so an old motion can look newer than the decision that replaced it.
- **Fix.** After a loss, nodes take only motions whose expiry ends in two digits that come from the recovery's hash, and commands draft them so. Motions have no other free field. The digits are never 00, which is how nearly all expire before the first loss.
- **Test.** `test_approvals_from_blocks_that_were_given_up_do_not_count_again`, in `tests/test_disasters.py`.
- **Cost.** Motions that were open must be drafted again, and 0.5.0's command drafts none that counts. It is a rule of pools, so a faulty leader can pass it.

## What is open

- A cancellation under protocol 1 or 2 names its target by its expiry, so it takes no mark. `test_known_issue_no_cancellation_from_blocks_that_were_given_up_counts_again` shows that.
- One in 99 has the mark by chance, among cancellations and changes, whose expiry follows a height, and among all motions from after an earlier loss.

To rule these out, approvals would have to sign the branch. But the engine checks them and knows of no recovery, and protocols 1 and 2 are frozen. Operators can replace more than a third of their keys.
