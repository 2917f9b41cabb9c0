# A burst of calls on a parked account made a node refuse everybody

Found by a model that wrote none of the code, on 0.5.0.

**How it showed.** After 3,000 payments to a parked account, where a block holds 4,000, a follower answered 429 to about 400 of 500 other payments.

**Cause.** Behind such a backlog, other members' calls go to the front. Their turn is then earlier than the burst's, so running them did not show that the burst had been left out.

**Fix and cost.** Those of [the same bug before anything is parked](calls-on-failing-item-shut-out-others.md): the node asks its state.

**Test.** `a_burst_on_a_parked_item_keeps_nobody_out` in `crates/testing/sim/tests/nodes/overload/blocked.rs`. Its first form passed without the fix, since one member sent everything, and so nothing went to the front.

**On real nodes.** All 500 were taken in three runs of three, where 0.5.0 took 120.

**A wrong guess.** The first fix only took such calls out of the backlog, and left them on offer. On real nodes, twelve blocks then came out empty. By reading, the burst filled each leader's offer, and the others no longer went to the front. `what_needs_a_repair_takes_no_place_in_a_block_until_then` in `crates/node/node/src/pool/queue/tests/` pins that they are not offered.
