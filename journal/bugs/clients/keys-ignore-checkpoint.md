# `keys list --seen` showed a revoked key

A model found it, testing 0.7.0 from outside.

**Cause.** The lanes that are reserved for operators skipped the checkpoint, since its check may wait.

**Fix.** A request for the ledger's state that has a checkpoint runs in an ordinary lane, and is checked.

**Test.** `test_a_client_that_holds_a_lost_block_stops_the_fork_from_being_served`.

**Cost.** With `--seen`, an operator's reads have no reserved place.
