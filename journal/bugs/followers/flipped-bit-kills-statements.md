# One flipped bit stopped the index of statements for good

A model found it, testing 0.7.0 from outside.

**Cause.** fjall refuses a journal with a wrong checksum, and the node only tried to open it again.

**Fix.** If the files are at fault, the journals are moved aside, and if that does not help, the whole folder. The index then reads again what the node has.

**Test.** `a_damaged_or_half_made_index_is_right_or_refuses_and_mends_itself`.

**Cost.** Heights that only those files had become a gap.
