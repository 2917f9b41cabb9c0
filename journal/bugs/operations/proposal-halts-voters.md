# A proposal that met a bug halted every voter

**Found by** a model that wrote none of the code, by reading. No call is known that meets such a bug on a real chain.

**Cause.** Any fault in a block stopped the producer, final or not. It even outranked a bad signature, so a leader needed no member's key.

**Fix.** A block that is not final is refused if it meets inconsistent state, or if the runtime cannot run it. Only a fault of the store outranks a bad signature. A node that cannot run a final block still halts.

**Test.** `only_a_final_block_halts_a_node_over_inconsistent_state`, in `crates/testing/sim/tests/nodes/proposals.rs`, on a state with an unreadable account.

**Cost.** None.

**Not covered.** A leader still halts if such a call from its own pool gets into the block that it builds. `known_issue_a_leader_leaves_out_a_call_that_meets_a_bug` shows that.
