# A node that lacked the next protocol said that it was catching up

A model that wrote none of the code suspected it. It was then shown on real processes.

- **How it showed.** Such a node halts, and starts again after a pause. A follower whose upstream nodes had all halted too then said "catching up", and no longer named the protocol.
- **Cause.** It found what it lacked only when it tried the block, which needs peers.
- **Fix.** It checks as soon as it has opened its data.
- **Test.** `a_node_that_lacks_the_next_protocol_says_so_although_no_peer_answers`.
