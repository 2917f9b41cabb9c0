# The least size of a block holds neither every call nor through every motion (open)

**Found** by a model, testing 0.9.0 at the ends of its settings.

- In blocks of 20 transfers, a hold with a memo of 16,000 bytes gets a 202 and never runs. A correction's call needs over 100, and a scheduled merge of 40 holds does too.
- A chain that was founded with a capacity of 7 and 3 s blocks had room for 0.7 transfers after a change to 100 ms. The bounds on motions have ended that.
- A capacity that `upgrade block-weight` has lowered to 250 becomes 833 with a change from 6 s to 1 s.

**Cause.** Two floors in two places: 20 transfers for the capacity, and four steps for the block weight.

**To try.** One floor, from the dearest valid call, which every motion respects.

**Tests.** Two in `engine/tests/engine/small_blocks.rs` are expected to fail.
