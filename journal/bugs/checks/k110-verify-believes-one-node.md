# `verify` took one node's word that it was up to date (K110)

**Found** by a model, by reading.

**Cause.** A node that is cut off still serves for a while, and [`verify` took that for the chain's end](verify-passes-on-stale-node.md).

**Fix.** A named node must get a quorum's answer through `POST /v1/tip`, as for a governance command. The audit must reach that height too.

**Test.** `test_a_node_that_no_quorum_confirms_gives_no_pass`.

**Cost and limit.** A node of 0.6.0 cannot answer, so it needs `--until`. No seal shows that a block is the last, so an audit whose named nodes all lie still ends early.
