# Validators put their states aside for one that was lost

**Found** by seed 3000100 of `everything`, after all validators had lost their last blocks.

**Cause.** A node put its state aside as soon as peers said that they had pruned its next block. No peer had a later state, so it waited for ever.
Without a state it could not testify, and operators could draft no recovery. The state was still on its disk.

**Fix.** At first it kept its state until any peer offered a later one. A Byzantine peer could still offer a sealed state and never serve it. Waiting for the first chunk
would not have helped, since that peer can serve all but the last chunk, or withhold one block's receipts. Now the node gives up its state only if over a third of all peers offer a later one.
Otherwise it fetches the differences and the window beside its own state, and changes over once it has everything. Refusing such offers altogether would strand
three restored validators beside one honest holder.

**Test.** `a_node_keeps_its_state_for_a_recovery_while_no_peer_offers_a_later_one`, `a_node_keeps_its_state_for_a_recovery_until_a_lone_peer_has_served_a_later_one`,
`a_state_that_few_peers_offer_replaces_ours_only_once_all_of_it_has_come`.
