# A payment that is accepted with one or two blocks left expires (open)

**Found by** models, testing from outside: after a leader lost its view, after a witness stopped, and around pauses and restarts (K123 to K125).

**Cause.** A node promises any call that has a second left, so one lost turn of forwarding costs its life.

**Tried.** Answering `queued` under five blocks. It was built with [the reserve](accepted-wait-half-their-life.md), and waits with it.

**Test.** `known_issue_an_accepted_call_outlives_one_block_that_it_misses`.
