# An accepted call expires while it sleeps (open)

**Found by** reading, and then by a model's fault campaigns, in which 13 of 213,422 accepted calls expired on a parked or converting account, or under a hold.

**Cause.** A node answers before it knows whether a call can run, and none can extend a signed expiry.

**Tried, and undone.** While any item was parked, a node tried each new call, and answered `queued` if it had to wait. A model then showed that in a fold, one member's payday kept the pool so busy with those tries that others had no answer for 35 blocks.

**What no node can fix.** The obstacle may come after the answer: a hold, or new code that cannot convert the item. Running the call would then break the hold or give a wrong balance, and running it later would break its signed expiry. Its status says `expired`, so the client can sign again.

**Test.** `known_issue_a_call_that_is_accepted_before_its_item_is_parked_runs`.
