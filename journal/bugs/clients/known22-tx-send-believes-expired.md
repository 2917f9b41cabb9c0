# `tx send` believed one node's impossible `expired`

**Found by** a model that wrote none of the code, on 0.5.0. One URL of four said `expired` 49 blocks early, the bank signed afresh, and the payee got 200 for 100.

**Cause.** The first final status from any node ended the command. So did one node's blocks, height and chain id.

**Fix.** [The rule](../../decisions/paying-once.md). `Nodes::tip` and `Nodes::gather` take each of those from more than a third of the nodes, in `tx status` too. A node's `expired` counts only once that node has passed `expires`.

**Test.** `test_a_bank_pays_once_and_learns_of_it` and `test_one_liar_of_four_cannot_fake_a_status` in `tests/test_paying.py`.
