# Uploads and corrections exited with 3 on a lagging node's word

Found by a model that wrote none of the code. Both said that the operators had not authorized what they had.

**Cause.** They took the first node's view as final.

**Fix.** They ask all nodes first, and a refusal counts only if it outlasts a block. So does waiting for readiness.

**Under protocol 2.** The same, since no rule is involved.

**Test.** `test_a_node_that_is_behind_gives_no_verdict` in `tests/test_motions.py`, for the upload. The correction shares its function.

**Cost.** A true refusal takes one block, and is exit 4 on a chain that stands.
