# One block rewrote a whole ledger, and filled a follower's disk

**Found by** a model, testing 0.9.0 from outside.

**How it showed.** Validators with large disks staged a fold of 775 MiB in the notice, and block H adopted all of it. A follower with the room that `node ready` asked for halted with "No space left on device", at every start. So did a validator that had been away.

**Cause.** A node holds both forms of a chunk until its block is durable. The formula for the room assumed a fifth of the ledger, and no rule said so.

**Fix.** From protocol 7 on, a chunk is invalid if it goes past the unit that spends [`most_rewritten_bytes`](../../decisions/bound-on-rewritten-bytes.md). Honest leaders keep to that under older protocols that name a chunk's end. The room that a node asks for uses the same function.

**Test.** `a_chunk_ends_with_the_unit_that_spends_its_bytes`. The script holds, also with `AWAY=1` and as its control, in one run each. The fold took three blocks.

**Cost.** A ledger of over 96 MiB takes at least three blocks from H to F. Opening a draft in a migration searches the tree for the farthest end, which reads about two pages for each bit of the number of items. That was not timed.

**What remains.** Under protocol 6, a leader that runs 0.9.0 can still propose a larger chunk.
