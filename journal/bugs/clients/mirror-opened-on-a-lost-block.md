# A mirror that was opened on a lost block tried again for ever

A model suspected it by reading, and opening balances with another block's hash showed it.

**Cause.** The nodes answer `other-history`, which the client took for a passing fault of each node.

**Fix.** Once the deciding nodes have said so, the feed raises `OtherHistory`, a kind of `Unavailable`. A mirror that has stored no block then stops, and says why.

**Test.** `test_a_mirror_that_was_opened_on_a_lost_block_stops`.

**A twin.** `rewind` checked for a loss and then marked its new cursor, so it missed a second loss between the two. It now marks first. That was mended by reading, and has no test.
