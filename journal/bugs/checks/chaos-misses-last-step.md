# `chaos` could miss the last step on any machine

**Seen** in a run that ended as void. With 652 items left and a ceiling of 650, the fault came one block early.

**Cause.** It took a block for the last if 1.1 times the ceiling covered the rest, to allow for traffic. By then traffic converts almost nothing, so up to one remainder in ten was misjudged.

**Fix.** It allows for as many items as traffic converted in the block before. A remainder within a few items of that can still be misjudged.

**Test.** None of its own. A miss makes the run void, and never passes it.
