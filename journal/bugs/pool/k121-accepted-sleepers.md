# An accepted call expires while it sleeps (open)

**Found by** reading, and then by a model's fault campaigns, in which 13 of 213,422 accepted calls expired on a parked or converting account, or under a hold.

**Cause.** A node answers before it knows whether a call can run, and none can extend a signed expiry.

**Fixed in part.** While any item is parked, a node tries each new call, and answers `queued` if it has to wait. `a_burst_on_a_parked_item_keeps_nobody_out` demands that.

**What no node can fix.** The obstacle may come after the answer: a hold, or new code that cannot convert the item. Running the call would then break the hold or give a wrong balance, and running it later would break its signed expiry. Its status says `expired`, so the client can sign again.

**Test.** `known_issue_a_call_that_is_accepted_before_its_item_is_parked_runs`.
