# A payment that was accepted with one or two blocks left expired

**Found by** models, testing from outside: after a leader lost its view, after a witness stopped, and around pauses and restarts (K123 to K125). The 22 calls of K125 were not traced one by one.

**Cause.** A node promised any call that had a second left, so one lost turn of forwarding cost its life.

**Fix.** A call with under five blocks left gets `queued`. It is kept and forwarded as before. A node that is lost or cut off for longer can still lose its calls.

**Test.** `an_accepted_call_outlives_four_blocks_that_it_misses`.
