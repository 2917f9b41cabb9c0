# A governance command believed a lagging node, and a liar could lower `+N`

Both were left open by earlier fixes. A node passed for up to date if its block's timestamp was after the command's start, which a slow clock defeats. In the last 5 blocks before a lock height, `cancel` did not check at all.
And the height was the lowest among the witnesses, so a liar could lower it if no more nodes answered than were needed.

**Fix.** `POST /v1/tip` has a node ask a quorum for their tips after the request has come, as Raft's read index does. A follower passes the question on, since its upstream node may lag too. The witnesses must reach that block,
and show one and the same height. The clock and the exception for the last blocks are gone, and `+N` counts from this view.

The request needs no nonce: a POST is not cached, and the link between validators numbers its requests. Requests share a round, and rounds are 100 ms apart, so a client cannot make a node flood its peers.

**Limits.** A quorum's tips show what those validators have applied. A block that only one validator has applied so far can be missing for that moment. With a node of 0.6.0 a verdict takes 20 s or more.

A cancellation in the last blocks before a lock height was in time in three runs of three, and too late in a fourth that shared its three cores with several other networks.

**Tests.** `test_a_node_whose_old_block_is_new_by_this_clock_...`, `test_a_liar_cannot_lower_a_relative_height` and `test_neither_a_validator_nor_its_follower_...` in `tests/test_motions.py`.
