# Validators put their states aside for one that was lost

**Found** by seed 3000100 of `everything`, after all validators had lost their last blocks.

**Cause.** A node put its state aside as soon as peers said that they had pruned its next block. No peer had a later state, so it waited for ever.
Without a state it could not testify, and operators could draft no recovery. The state was still on its disk.

**Fix.** It keeps its state until a peer offers a later one. A Byzantine peer that offers a sealed state and never serves it can still cause the wait.

**Test.** `a_node_keeps_its_state_for_a_recovery_while_no_peer_offers_a_later_one`.
