# A removed validator never got a yes from `node may-stop`

**Found by** a model that wrote none of the code. For good after its removal, the answer was "it cannot tell yet who votes". A script that waited for the yes hung.

**Cause.** A node without a seat hears no votes, and the command had no other case.

**Fix.** The command asks such a node for leave. It gets it if neither its state, nor the latest handover, nor a pending change gives it a seat, and its epoch has a block. Until that block, those who left may be the only holders of the last ones.
The answer is in the new field `leave` of `POST /v1/node/leave`.

**Test.** `one_that_has_left_may_stop_once_the_new_roster_has_made_a_block` in `crates/testing/sim/tests/nodes/leave.rs`.

## One that was off at its removal

It comes back after its peers have dropped its key, so it reaches nobody. That is just what a validator sees that has its seat and is cut off, and the chain may be waiting for that one. So the node cannot answer.

**Fix.** The refusal names that cause, and `--witness URL` asks another node of the chain. The answer is yes if that node is further on, seats it neither now nor by a pending change, and has a block of its roster.

At first the witness was asked only for a node with no link at all. A model that wrote none of the code saw that two which were removed together reach each other, so it is now asked after any no. `test_validators_that_were_removed_together_while_off_may_stop_on_the_word_of_a_witness`, in `tests/test_health.py`, shows that case.

**Tests.** `a_validator_that_was_off_at_its_removal_may_stop_on_the_word_of_a_node_that_went_on`, on real processes, and `a_witness_frees_only_a_validator_that_the_chain_neither_seats_nor_awaits`.

**Cost.** The operator names the witness, and trusts it. Keeping links to former validators would let them tell it, and would also let a former key use up every node's connections.
