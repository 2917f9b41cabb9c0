# A restored disk contradicted a vote that nobody saw

A documented limit of 0.5.0. It is fixed for copies, and open for disk images.

**How it showed.** In the simulation, with one validator of four off. Another voted to finalize a view, and the vote reached nobody. Its home was put back to a moment earlier, and it gave that view up.
One such home is one more faulty validator. A fork takes f + 1.

**Cause.** On a stalled chain a validator trusted any record that nothing contradicted, even in a home whose birthmarks were false.

**Fix.** Only a home with true birthmarks does so. A copy fixes its bound from a quorum of others, and signs only above it, as an empty disk does. Until then `node may-stop` does not count on it.
If the chain stalls meanwhile, it says so, and names `node vouch`. A record that lacks a vote to finalize was already void, and damage that takes only other votes leaves nothing for a nullify to conflict with.

**Test.** `a_home_that_is_known_to_be_a_copy_contradicts_no_vote_that_nobody_saw`.

**Cost.** Up to f copies need no person while the others are up. A home that is moved while f others are off waits for one of them, or for `node vouch`. If more than f are moved at once, a quorum must be originals, where f + 1 were enough.

**Tests that changed.** Each demanded that a copy give up a view from its record, which is the bug.

| Test | Now |
|---|---|
| `homes_that_were_only_moved_wait_until_a_quorum_is_vouched_for`, and its twin on processes | Vouches for three, with the same deadline |
| `a_home_that_is_moved_while_another_validator_is_gone_waits_for_that_or_to_be_vouched_for` | Asserts silence first, and keeps the deadline for both remedies |
| `an_aged_home_that_the_quorum_needs_gives_up_an_invalid_block_after_the_originals` | Has a home of unknown age in the place of the copy |
| `copies_that_lack_only_their_votes_to_finalize_do_not_give_up_a_final_view` | Its two copies wait, where the chain went on |
| `a_copy_that_peers_have_cleared_becomes_an_original_only_when_it_may_vote` | Waits for the muster by the tip, and asserts that the copy is not dependable |
| `a_home_that_is_no_original_helps_to_end_its_epoch` | Starts the fourth validator beside a copy |
| `a_home_that_helped_to_end_its_epoch_is_no_witness_of_the_next` | Has seven founders, so that the epoch ends beside two copies |

**A way not taken.** A copy could give up any view after f + 1 others, and keep its availability. It would still vote both ways, and with f liars among those others a fork would follow.

## What no rule can close

One validator of four is off. In one history another loses power just before it would vote. In the other it votes, the vote reaches nobody, and its machine boots from an image of that same earlier moment.
Its disk, its memory, its clock and every answer are the same. The first history must go on with no person, and needs this validator to give up the view. So it does in the second too.

`known_issue_a_restored_disk_can_contradict_a_vote_that_nobody_saw` shows it.
