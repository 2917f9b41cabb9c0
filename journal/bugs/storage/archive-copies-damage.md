# A follower archived a damaged state in silence

Found by a model that wrote none of the code. A bit flipped in a cold page before H. The follower copied it, mended its own state later, and served. The archive failed only when an auditor used it.

**Cause.** The copy was of bytes, unchecked.

**Fix.** Every page of the copy is checked before the folder counts as an archive. If one fails, the node logs that there will be none, removes the folder, and treats its state as damaged.

**Test.** `a_damaged_state_is_not_archived`, in `crates/node/chain/tests/chain/archive.rs`.

**Cost.** The follower's wait at H grows by a read of its state. Not measured.

**Not fixed.** The archive is still lost, since peers have moved past H-1 by then. The audit needs an earlier snapshot, or a second archive follower.
