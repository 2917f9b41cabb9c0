# The pool's totals counted some queued calls as accepted

**Found by** a model, reading the fix of [the long waits](accepted-wait-half-their-life.md), which caused it. No release had it.

**Cause.** Blocks treat some calls as accepted whose clients were told `queued`. The status and `pool_accepted` went by the former.

**Fix.** They go by the answer.

**Test.** `only_calls_that_got_a_202_count_as_accepted`.
