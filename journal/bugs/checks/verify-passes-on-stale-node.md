# `verify` passed on a node that knew that it was stale

Found by a model that wrote none of the code, on real processes.

- **How it showed.** A second migration was unfinished. With the named validator down and a follower cut off before it, `verify` passed, with no warning.
- **Cause.** It took any node's last sealed block for the tip, and dropped silent nodes without a word.
- **Fix.** Without `--until`, it fails unless a named node is up to date, and it names those that are not. An `--expect-change` that did not happen now fails too.
- **Tests.** `neither_a_stale_node_nor_another_homes_follower_gives_a_pass` and `an_expected_change_that_did_not_happen_fails`.
- **Cost.** Auditing a stopped chain takes `--until`. No seal shows that a block is the last, so this trusts the node.

**The first fix was incomplete.** A second such model named a stale follower beside a validator that said it was up to date, and then died or gave no blocks. The audit passed at the follower's height.
It now also fails if its last block is more than three below a height that a node has named. `tests/test_audit.py` shows it, and failed before.
