# Losing the links during the short cut erased a validator's history

**Found by** a model that wrote none of the code.

**How it showed.** A validator was cut off for 30 s while it took its peers' state. Its history then began at block 313, though every peer had the older ones.

**Cause.** One failed request for a block between cleared the history.

**Fix.** The sync [tries again, and erases nothing](../../decisions/no-block-is-erased.md).

**Test.** `a_sync_that_cannot_get_a_block_between_for_now_goes_on_later`, in `crates/node/chain/tests/chain/mending.rs`.
