# One unreadable sector halted a validator for good

**Found by** a model that wrote none of the code.

**How it showed.** A sector of the state, or of an old block, gave `EIO`. The node halted, started again, and met it again, for ever. A client could halt it by asking for such a block.

**Cause.** Only a missing or short file counted as damage.

**Fix.** A read that fails twice with `EIO`, `EBADMSG`, `EUCLEAN` or `ENODATA` is damage, and names the file and the offset. So is an append that fails because it cannot read the sector that it goes on from.
The history's scan passes over lost sectors. One at the end of the headers is damage, and is never cut off as a torn write.

**Tests.** `an_unreadable_sector_costs_the_old_blocks_near_it_and_is_damage_in_a_late_one` in `crates/node/chain/tests/chain/history.rs`, and `a_state_with_an_unreadable_sector_is_fetched_again` in `crates/testing/sim/tests/nodes/faults.rs`.
Both use the simulated disk, since a real lost sector takes root.

**Cost.** A device that fails reads for a while, but takes the record of the halt, looks like damage. The node then fetches its state anew, though it keeps its blocks.
