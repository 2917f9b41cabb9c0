# A ledger that had been in use filled disks that were ready

**Found** by a model that tested the first fixes to the room for a migration. Members placed 24,000 holds by calls (320 MiB). Two validators had 219 MiB free, `node ready` asked for 189, and both halted two blocks into the fold. It took about 400 MiB. With the same holds from a genesis nobody halted.

**Cause.** The figure allowed for one chunk in both forms, as if each chunk freed its old files. That holds only for files in the order of their keys, which an import writes. Calls append pages in the order of time, so a chunk replaces a part of every file and frees none.

**Fix.** A node samples its branches, and finds the most bytes that a sweep would have replaced while their files are still needed. It asks for that too. The script now ends with a refusal.

**Cost.** A used ledger can be asked for the room of a second one. Emptying the emptiest files when the disk is short would lower that, and is not built.

**Tests.** `files_in_the_order_of_their_keys_are_held_one_at_a_time_and_mixed_ones_to_the_end`, and one on a real store in `state/tests/suite/warming.rs`.

## What remains

The script's control broke once after the fix, on a machine with a load of over 100. On a fresh ledger with 30 MiB more than the figure, two validators halted once for lack of space, and were back in about 4 s. It had held twice before. That was not traced.

The tester's `paid-ledger-fills-ready-disk` showed the same bug after 2 million plain transfers on 4.5 million accounts, where an absent validator stayed halted. It was not run after the fix.
