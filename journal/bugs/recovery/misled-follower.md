# A follower that learnt an abandoned epoch waited for ever (K35)

**Found by** seeds 5000320 and 5001840 of `disasters` at ce8c239c. Operators accepted a loss that gave up a change of roster, and emptied a follower that held lost blocks.
It started before the new branch had a block, and learnt the abandoned epoch from a node that still knew it. From then on it refused every seal of the live chain. It never served.

**Cause.** A follower never goes back to an earlier epoch, since its upstream nodes could all lie with former keys. It is [meant to halt](given-up-epoch.md), and tell its operator to make a new home.
But that needed the word of all its upstream nodes, and one of them was off for good. So it only logged that a peer is on another branch.

**Fix.** It takes the word of all upstream nodes that show a block.

**Cost.** While the others are off, one lying upstream node with former operators' keys can halt a follower. It still cannot lead it to another branch.

**Test.** `a_misled_follower_halts_although_one_upstream_node_is_off`.
