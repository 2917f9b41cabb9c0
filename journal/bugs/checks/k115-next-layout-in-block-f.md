# `verify` failed a chain whose next layout was uploaded in block F (K115)

**Found** by a model, by reading.

**Cause.** The sweep runs before a block's motions, and its calls after them. No header says which ended the migration. The reference assumed the calls, so it refused the next layout, and then called the upload invalid.

**Fix.** If block F does not hold that way, the reference runs it the other way. Its receipts and its root must match as before.

**Test.** `the_next_layout_may_be_decided_and_uploaded_in_block_f`.
