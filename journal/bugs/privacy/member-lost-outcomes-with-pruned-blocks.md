# A member got no outcome after 16 blocks, on nodes that keep few

A model found it, testing 0.9.0 from outside (`member-loses-outcomes-with-pruned-blocks`). With `history_gib = 0`, `tx status` and the printed repeat stayed at exit 4 for a member, while an operator got the outcome.

**Cause.** A receipt does not name its signer, so the node needs the block's body to tell whose it is. Pruning kept 16 bodies and 116 blocks of receipts.

**Fix.** A node with a TLS listener keeps 116 bodies. To store each receipt's signer would take less room, but needs a new format of the history.

**Test.** `a_node_that_serves_members_keeps_whole_the_blocks_whose_outcomes_it_keeps`.

**Cost.** 100 more blocks on such a node when its history is at the floor.

**What remains, by reading.** For 100 blocks after a state sync, a node lacks the earlier bodies, and says `unknown` for a payment that the member sent elsewhere.
