# The ward of a stopped witness still counted

**Found by** a model that tested the fixes. Of seven validators, one that was a witness stopped with leave. Another got leave at once, and the chain stopped.

**Cause.** Only the witness named its wards. The ward said that it stayed until its next vote failed, and was asked only before that.

**Fix.** While any validator is missing, the node waits for a second block, and then asks the others again.

**Test.** `test_the_ward_of_a_witness_that_has_just_stopped_does_not_count`.

**Cost.** `may-stop` then takes a block longer.

**Rejected.** Counting the wards as gone for the whole leave would make each step of a rolling restart take two minutes.
