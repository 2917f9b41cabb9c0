# `proof check` called a true proof false after a change of validators

**Found by** a model, with a follower that was paused across a change of roster.

**How it showed.** As it caught up, the follower added a handover from after the proof's block. The compact proof exited with 3, and the full proof of the same block with 0.

**Cause.** An early step of the check remembered the proof's handovers, and a later one refused any block from before the latest that was remembered. Signed answers had the same order. The Python client checks no proofs.

**Fix.** The check remembers a proof's handovers only once its block has passed. A forger would leave them out, so the refusal protected nobody. `--since` and `proof get` refuse old blocks as before.

**Test.** `a_fifth_validator_joins_by_the_manual_and_the_former_set_cannot_fool_a_client_that_saw_it` now checks such a proof in all three forms.

**Not chosen.** A fix in the node alone would leave saved proofs failing.
