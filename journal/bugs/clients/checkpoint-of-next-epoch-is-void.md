# A node that had not seen a change of validators took a later checkpoint for lost

A model found it, testing 0.7.0 from outside.

**Cause.** Any seal that the node could not verify was void.

**Fix.** A checkpoint is void only above an accepted loss, and only if known validators sealed it or another block has its height. Any other gets `not-yet` or `other-history`.

**Test.** `test_a_client_that_holds_a_lost_block_stops_the_fork_from_being_served`.

**Cost.** A forged seal from a lying node now has honest ones refuse that client, as a forged `HEIGHT-HASH` always did (K45). So the clients show no checkpoint when they ask whether a node is in service.
