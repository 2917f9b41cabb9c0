# 600 dear calls overran validators

**Found by** a model, testing 0.7.0 from outside. With 1 s blocks, 600 holds whose memos were mostly escapes took validators over their 333 ms.

**Cause.** A leader ran its first batch, of 4,096 calls, whatever the time, and read each batch's calls before it looked at the clock. A deadline also allowed for 500 calls however dear they were known to be.

**Fix.** Only the weight of 500 transfers runs untimed. A batch also ends by its bytes, at 2 MiB for each 4,096 calls that it could hold. No deadline is longer than the budget allows.

**Test.** `a_leader_that_is_out_of_time_takes_few_dear_calls`. The cap on the deadline has no test of its own.

**Cost.** A leader that stalls early in a small block now leaves calls for the next one.

**Not done.** The weight limit is still the whole budget on all cores, so a lying leader can build such a block (K129).
