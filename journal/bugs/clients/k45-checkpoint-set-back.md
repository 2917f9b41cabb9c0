# One node could set a client's checkpoint back (K45)

A model found it by reading.

**Cause.** After an accepted loss, a node gives a lower checkpoint in place of one that was given up. Both clients took that on one node's word.

**Fix.** A checkpoint that is no later than the one shown counts only once as many nodes have given such a one as decide an outcome. Until then their answers do not count either, so the client goes on to the next node.

**Test.** `test_a_checkpoint_goes_back_only_when_the_deciding_nodes_say_so`, for both clients.

**Cost.** After a loss, a client with two URLs needs both, or `--trust-either`, until the chain has passed its old checkpoint.

[One rule](../../decisions/reads-need-agreement.md) now covers later checkpoints too, and has replaced this one.
