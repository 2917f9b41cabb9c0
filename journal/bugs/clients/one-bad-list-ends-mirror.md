# One of two followers cannot read `withdrawn.crt`, and the clients give up instead of using the other

**Found** by a model, testing 0.7.0 from outside.

**Kind:** Crash. **Promises:** MIRR1, PAY2 (one of two nodes is out of service). **Takes:** a slip: a half-written list on one node.

That node rightly refuses every certificate. **Got:** the mirror exits with 1, `query` exits with 1, and every read of a running Python client raises `Refused`, though the second URL is sound.

**Cause:** the node reports its own fault as a final 403 `forbidden`. With two URLs one refusal is final (`ask` and `concur` in `clients/python/src/stepwise_client/nodes.py`, `retry` in `crates/tools/client/src/nodes.rs`), and Python keeps that node first in line.

**Runs:** 2 of 2. The control holds.

**Fix.** Both clients take `forbidden` as final only from two nodes, if they have two. A read then uses the other. The mirror waits, or with `--trust-either` goes on.

**Test.** `test_one_nodes_list_of_withdrawn_certificates_does_not_end_a_read`, for both clients.
