# `proof get --out` saved a proof that `proof check` called false

**Found by** a model that wrote none of the code, on 0.5.0. After a change of validators, one node left the handovers out of a true proof.

**Cause.** The proof was checked with the handovers of all nodes and of `--since`, and saved with its own node's.

**Fix.** It is saved with all that the verifier knows.

**Test.** `test_a_saved_proof_has_every_handover_that_checked_it` in `tests/test_banks.py`.
