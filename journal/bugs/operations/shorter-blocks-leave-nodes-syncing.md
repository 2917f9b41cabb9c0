# After blocks got shorter, nodes refused clients until they restarted

**Found** by a model, testing 0.7.0 from outside.

**Cause.** The loop that asks for the tip read the block time once, and so did a validator's patience before it fetches blocks.

**Fix.** Each loop reads the block time in every round, and sleeps by `Env::rest`, which ends when the block time changes.

**Test.** `nodes_serve_without_a_break_after_blocks_get_shorter_or_longer`, which was not run without the fix. The script refused none of 980 reads. Other values that a motion can change have no such test.
