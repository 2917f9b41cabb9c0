# An accepted call expires while it sleeps (open)

**Found by** reading, and then by a model's fault campaigns, in which 13 of 213,422 accepted calls expired on a parked or converting account, or under a hold.

**Cause.** A node answers before it knows whether a call can run, and none can extend a signed expiry.

**Tried.** Trying each new call while any item is parked, and answering `queued` if it has to wait. It was built with [the reserve](accepted-wait-half-their-life.md), and waits with it. It does not help a call that comes before the first item is parked.

**Test.** `known_issue_a_call_that_is_accepted_before_its_item_is_parked_runs`.
