# `rewind` took any height, and the mirror kept lost payments

A model found it, testing 0.7.0 from outside.

**Cause.** It dropped the cursor's marks, and asked no node.

**Fix.** It shows the nodes its cursor first, and refuses a height above the one that they name.

**Test.** `test_a_rewind_cannot_keep_a_block_that_a_recovery_gave_up`.

**Cost.** It needs the nodes.
