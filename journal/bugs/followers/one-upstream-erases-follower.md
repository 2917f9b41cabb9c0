# One upstream's word made a follower erase its state and history

**Found by** a model that wrote none of the code.

**How it showed.** One upstream of two answered "pruned" for a block that did not exist yet. The follower dropped its state and its history, again and again, and its feed gave 410 for a payment that it had served.

**Cause.** With one or two peers, one was a third of them, and so a witness. Nothing asked whether the block was final, or what the other had said. The history was cleared before the download began.

**Fix.** "Pruned" counts only for a height that a seal shows to be final. One peer's word counts against silence only after 30 s, and [likewise](follower-ahead.md) against another's "behind" within three blocks of the tip.
A state sync [erases no block](../../decisions/no-block-is-erased.md).

**Tests.** `one_peer_of_two_cannot_say_that_a_block_is_pruned_while_the_other_may_hold_it` in `crates/node/chain/tests/chain/blocks.rs`, and `mending.rs` beside it.

**Cost.** A follower that does need a state sync waits 30 s for it, if one of its two upstreams is down.
