# A closed period grew after the validators' clocks were corrected

A model found it, testing 0.7.0 from outside.

**Cause.** A period was over once a stamp had passed its end, but stamps that are ahead later go back.

**Fix.** The follower's own clock must have passed the end too. Corrected stamps then all lie after it. Ending a period at its first crossing lost, since one stamp in 2099 would empty every later day.

**Test.** `a_period_is_not_over_until_the_nodes_own_clock_has_passed_it`.

**What remains.** If the follower's clock is fast together with the validators', the period can still move.
