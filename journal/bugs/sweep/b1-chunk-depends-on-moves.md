# A chunk's validity depended on the moves that reached it

**Found by** a model that read 0.9.0 (B1 of its design review). A test of the engine then reproduced it.

**How it showed.** An upgrade builds two registers and retires two, under a ceiling on items that runs out among the deletions. A leader goes step by step. A voter that has run that leader's shorter proposals accepts the block, and a fresh draft says "its sweep cannot end where it says". So a quorum could finalize a block that no replay accepts.

**Cause.** 32 completed cells count as one item, and each move rounded its own cells up. The deletions that follow got what was left of the ceiling, and stop by that, not at the named end.

**Fix.** A stage carries the cells that do not make up an item yet, and rounds once, when the registers are complete. One move from the start gives what it gave in 0.9.0, so no replay changes, and the fix holds under protocol 6 too.
The order of the work was written three times: for the steps of protocols 1 to 5, for a chunk, and for the stager's forecast. All three now ask `Migration::next_work`, and the forecast is a dry run of it. Prices and limits are beside it in `migration/order.rs`.

**Tests.** `a_ceiling_that_runs_out_among_the_deletions_ends_every_way_there_alike` fails on 0.9.0's engine with those words. `any_split_of_a_chunk_gets_the_verdict_of_one_move` splits chunks at random, by steps, splices and rival proposals, at the least and the largest block weight of protocols 6 and 7.

**A wrong guess.** The first version of the random test passed on the old engine. Its leaders ran into the registers at once, so a ceiling seldom ended among the deletions. It now lingers before the registers, and fails if the old rounding is put back. It passed with 300 seeds, of which CI runs 12.

**Cost.** None.

**What remains.** A block that 0.9.0 has finalized in this way is still refused by a replay. None is known.
