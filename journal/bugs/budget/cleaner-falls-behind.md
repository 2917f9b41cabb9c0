# Under holds with memos, the state took 1.8 times its live size

**Found by** a model that wrote none of the code.

**How it showed.** At 3,000 holds a second with memos of 600 bytes, the disk held 1,592 MB for 889 MB of live data.

**Cause.** Such an entry is too large for a patch, so each call writes a page, and about 200 MB die in a block. The cleaner copied at most 96 MiB a block. Its share of the trie was also too small:
a segment is free only after a whole round, and a round took many blocks.

**Fix.** Both grow with the pages that calls wrote in the last commit, past the first 32 MiB. Below that nothing has changed.

**Test.** `the_cleaner_keeps_up_with_large_entries_at_the_full_rate`, in `crates/ledger/state/tests/suite/space.rs`. The same load on 4 GB, for 60 blocks on a simulated disk, peaked at 1.24 times.

**Cost.** In that run the cleaner read and copied about 440 MB a block. That is the price of the bound: segments must be taken while they are two thirds live. It is part of each block's time and memory.

So the pace takes fewer such calls. On a quiet 32-core machine, with three validators of two threads each, three runs of the first case had blocks of 6,600 to 16,000 calls once the cleaner was at work, and the longest took 1,439 ms of 2,000.
Before, three shorter runs had 11,000 to 18,700, and 1,321 ms, and all broke the bound on disk by the ninth block. On a busy machine the pace cuts the traffic so far that the case shows nothing.
