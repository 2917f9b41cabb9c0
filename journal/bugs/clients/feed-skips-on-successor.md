# The feed skipped a successor chain's first blocks

Found by a model that wrote none of the code. A successor answered at the old URLs. A bank's job went on from its old cursor, was told that it had caught up, and never saw the new chain's payments below that height.

**Cause.** A cursor named no chain.

**Fix.** A successor's cursors end in a mark from its id, and a node refuses a cursor that its chain would not give. Marking every chain's lost: nodes and commands of 0.5.0 cannot read a mark, and stored cursors have none.
For that reason a successor that 0.5.0 founded has no mark.

**Test.** `test_a_successor_chain_and_its_predecessor_refuse_each_others_cursors` in `tests/test_banks.py`.

**Not changed.** A bare height names no chain. The stopped chain's nodes refuse the feed, as any node does that cannot show that it is current: a page from one would tell a client that it had caught up.

**The script** does not expect a refusal, so it still ends as broken or void. Its output shows the refusal where the skip was.
