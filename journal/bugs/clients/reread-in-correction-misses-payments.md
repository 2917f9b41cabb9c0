# A feed that was read again during a correction lacked payments

A model found it, testing from outside.

**Cause.** `past_corrections` passed the correction's later blocks, though the pages before went by owners that those would change.

**Fix.** Such a reader of a member's feed gets `parked` from the wrong upgrade on, until the correction has ended.

**Test.** `a_reader_that_passes_corrections_waits_for_the_end_of_one`.
