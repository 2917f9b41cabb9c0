# After an accepted loss, the feed skipped later payments

Found by a model that wrote none of the code. The chain went on from height 8, and a bank's cursor stood at 61. It was told that it had caught up, and never saw a payment at height 10.

**Cause.** [As on a successor chain](feed-skips-on-successor.md), heights were used again and a cursor named only a height.

**Fix.** A cursor that has read past the end of such a recovery carries a mark from its hash. One without it is refused, with the height to go back to.

**Test.** The end of `operators_recover_a_chain_by_hand_only_with_enough_signatures_and_open_eyes`, in `crates/tools/cli/tests/devnet/roster.rs`.

**Cost.** On a chain that accepted a loss under 0.5.0, stored cursors are refused once. Nodes and commands of 0.5.0 cannot read a marked cursor.

**The script** does not expect a refusal, so it still ends as broken or void. Its output shows the refusal where the skip was.
