# Readmitting the last certificate barred everybody

**Found by** a model that tested the fixes.

**Cause.** A `withdrawn.crt` with no entry had to be empty, so a comment that stayed behind made it unreadable.

**Fix.** Comments alone count as an empty list, at no cost.

**Test.** The last step of `test_a_list_that_vanishes_readmits_nobody_at_the_next_start`.
