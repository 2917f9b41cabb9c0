# A follower that learnt an abandoned epoch waits for ever (open)

**Found by** seeds 5000320 and 5001840 of `disasters` at ce8c239c. Operators accepted a loss that gave up a change of roster, and emptied a follower that held lost blocks.
It started before the new branch had a block, and learnt the abandoned epoch from a node that still knew it. From then on it refused every seal of the live chain. It never served.

**Cause.** A follower never goes back to an earlier epoch, since its upstream nodes could all lie with former keys. It is [meant to halt](given-up-epoch.md), and tell its operator to make a new home.
But that needs the word of all its upstream nodes, and one of them was off for good. So it only logs that a peer is on another branch.

**Not fixed,** since it was found after the release candidate, and a lower threshold would let fewer upstream nodes halt a follower. A new home is the remedy either way.

**Test.** `known_issue_a_misled_follower_halts_although_one_upstream_node_is_off`.
