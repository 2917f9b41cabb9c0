# An accepted call expires while it sleeps (fixed in part)

**Found by** reading, and then by a model's fault campaigns, in which 13 of 213,422 accepted calls expired on a parked or converting account, or under a hold.

**Cause.** A node answered before it knew whether a call could run, and none can extend a signed expiry. A repair needs notice, so nearly every call that was accepted for a parked item expired.

**Fix.** A call that names a parked item gets `queued`. The node only asks the module which items the call names, and only while something is parked.

**Tried, and undone.** An earlier fix ran each new call. A model showed that in a fold, one member's payday then kept the pool so busy that others had no answer for 35 blocks.

**What no node can fix.** Take two runs that are alike until the answer, after which the operators of one place a hold. Running the call there breaks the hold, and running it later breaks its signed expiry.
So a 202 is either never given, or sometimes wrong. The call's status says `expired`, so the client can sign again.

**What is open.** An item that fails ahead of the sweep shows only by converting it, which is the fix that was undone. A call on a large account in a fold also gets 202, since such a job usually ends within a few blocks.

**Tests.** `a_burst_on_a_parked_item_keeps_nobody_out` demands `queued`. `known_issue_a_call_that_is_accepted_before_its_item_is_parked_runs` shows the rest.
