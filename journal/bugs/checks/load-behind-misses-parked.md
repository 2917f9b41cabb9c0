# `load` fell behind a migration with many parked items, and called waiting payments lost

**Found by** two tests in `crates/tools/cli/tests/upgrade_day/bugs.rs`, which twice reported "accepted and never ran" on a very loaded machine.

**How it showed.** With `marrow-v2-fail-all`, and a `load` that shared a core with five busy processes, its record fell 242 blocks behind the chain. It failed `finality` for 2 payments, and for 5 in another run.

**Cause.** For every block, `load` fetched the list of parked items and read each other item that a late transaction needed. That took longer than a block. It judged lateness by the block that it was recording, so it came to some items only after their repair, and found them sound.
It also noted an item as free at the height of the list, which could be before the repair that its read had seen.

**Fix.** Only new code changes whether an item converts, so each is read once under each code. Lateness goes by the tip. A record that is behind looks once in five blocks of the chain. An item that was read is free from the block that brings the repair.
The judge's rule is unchanged: a node must have said `parked`. Beside the run above, on the same chain and core, the new `load` fell 36 blocks behind, and called none lost.

**A wrong first fix** still looked for every block. It called none lost, but fell 190 blocks behind, and sent 1,269 payments too late.

**Test.** `a_record_that_is_behind_reads_an_item_once_and_frees_it_in_the_block_of_its_repair`.

**Cost.** While the record is behind, a listed item can count as parked for five blocks longer. A `load` that gets no answer for the 35 blocks before a repair still reports such a payment as lost.
