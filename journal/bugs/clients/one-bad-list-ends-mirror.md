# One of two followers cannot read `withdrawn.crt`, and the clients give up instead of using the other (open)

**Found** by a model, testing 0.7.0 from outside. It has no fix and no test yet.

**Kind:** Crash. **Promises:** MIRR1, PAY2 (one of two nodes is out of service). **Takes:** a slip: a half-written list on one node.

That node rightly refuses every certificate. **Got:** the mirror exits with 1, `query` exits with 1, and every read of a running Python client raises `Refused`, though the second URL is sound.

**Cause:** the node reports its own fault as a final 403 `forbidden`. With two URLs one refusal is final (`ask` and `concur` in `clients/python/src/stepwise_client/nodes.py`, `retry` in `crates/tools/client/src/nodes.rs`), and Python keeps that node first in line.
**Fix to try:** answer 503 for an unreadable list, and with two URLs ask the other before giving up.

**Runs:** 2 of 2. The control holds.
