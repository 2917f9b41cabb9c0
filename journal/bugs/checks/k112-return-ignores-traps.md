# `rehearse --provisional` ignored traps during the return (K112)

**Found** by a model, by reading.

**Cause.** The return had a pool of its own, whose counts nothing read.

**Fix.** Traps, refusals and failed scheduled calls of the return fail the rehearsal, as those of the upgrade do.

**Test.** `a_call_that_traps_during_the_return_fails_the_rehearsal`.
