# After an accepted loss, approvals from the lost blocks counted again

A model that wrote none of the code suspected it, by reading. It was then shown on real processes.

- **How it showed.** An operators' call was decided in blocks that were given up, and the operators decided it afresh. `upgrade submit` with the old approvals decided it once more. Likewise an old cancellation withdrew another upgrade, which had got the same number.
- **Cause.** A decision voids the motions that were drafted before it, by their sequence numbers. Those are used again after a loss, so an old motion can look newer than the decision that replaced it.
- **Fix.** After a loss an approval has a second signature, of the motion and the recovery's hash. A node demands it of every client, and a follower passes it on. It enters no block, so it holds under the frozen protocols too. A proposal file names that hash, so signers stay offline.
- **Tests.** `test_approvals_from_blocks_that_were_given_up_do_not_count_again` in `tests/test_disasters.py`, and `an_approval_counts_only_on_the_branch_that_it_signs`, which has two losses.
- **Cost.** Approvals that are not on chain must be drafted and signed again. After a loss, 0.5.0's command signs none that counts.
- **A wrong turn.** The first fix had a motion's expiry end in two digits of the recovery's hash. One old motion in 99 had them by chance. A cancellation under protocol 1 or 2 could not have them, since its expiry names its target.

## The second half

Voters did not see the second signature, so a Byzantine leader could put old approvals into its block. A report of readiness had no second signature at all, and could count for another change with the same number.

- **Fix.** Both kinds of vote now carry that signature in blocks, under two new tags. A voter refuses a block whose votes are not bound to the present branch, and one that has such a signature where none is due, since 0.6.0 could not read it. The rule holds under protocol 4, and under any protocol after a recovery that this release drafted. Blocks that a recovery keeps are exempt.
- **Why a report need not sign the module.** A decision's number names one change on one branch, and validators report only on final state.
- **Tests.** `a_byzantine_leader_cannot_count_approvals_from_the_lost_blocks`, and `a_vote_fits_only_the_branch_that_it_signs_and_appends_that_signature_to_its_bytes`.
