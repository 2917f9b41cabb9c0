# A call that waited for a repair could be left asleep

**Found by** a model that wrote none of the code, as a lead from reading. It was not shown on a chain.

**Cause.** The pool offers such calls again at new code, at the migration's end, and when fewer items are parked. In a fold, a large account stays parked after the repair until the retry reaches it, so a call can fall asleep again.
The block that ends the retry goes on with the sweep. If that parks as many items as the retry freed, the count does not fall, and the call expires.

**Fix.** The end of a retry wakes the calls too.

**Test.** `the_end_of_a_retry_wakes_calls_even_if_no_fewer_items_are_parked`, in `crates/node/node/src/pool/owner.rs`. It checks only that rule.

**Cost.** Calls on items that are still parked are offered once more.
