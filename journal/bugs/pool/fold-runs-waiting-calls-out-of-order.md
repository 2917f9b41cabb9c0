# With over 64 large accounts awaited, calls ran out of order

Found by a model that wrote none of the code, on 0.5.0.

**How it showed.** On some of 150 large accounts a release ran before its hold was placed, and failed for good.

**Cause.** An account without a place was not in demand, so the pool took its calls for parked ones. Each time that one was left out its turn moved back, and it was never restored.

**Fix.** While every place is taken, the pool finds the large accounts among the calls that were left out, and holds back all calls on them. A call that is let go gets its first turn again.

**Test.** `more_accounts_than_can_be_in_demand_keep_the_order_of_their_calls` in `crates/testing/sim/tests/nodes/fold.rs`, under protocols 2 and 3.

**Cost.** The pool judges its whole queue again whenever the set of awaited accounts changes, as it did for those in demand.
