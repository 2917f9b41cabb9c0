# At the least block weight, some sweeps took one item a block

**Found by** a model that read 0.9.0 (B2 of its design review). A test of the engine then reproduced it.

**How it showed.** With a block weight of four steps, which a low capacity gives, a repair retried one parked item in each block. The same went for deletions and for a module that changes owners.

**Cause.** A chunk keeps room for its last piece, which may weigh a step. For work that the block does itself, that was all the room but one unit. A block that a change of the block time had left under four steps had none at all.

**Fix.** From protocol 7 on, a chunk may always start a step's weight of any kind of work. What it takes from the calls stays within half of the block, which is the weight of those two steps.

**Test.** `the_lightest_block_takes_a_whole_step_of_what_cannot_be_staged`.

**What remains.** Protocol 6 keeps the slow pace, since more would be invalid there. A higher capacity or the raise ends it.
