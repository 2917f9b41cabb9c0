# A validator on an empty disk takes the time by the founders' f

This is open, and 0.9.0 has it too. A model that tested the fixes to recoveries found it. It breaks CLOCK2.

A chain was founded by 4 validators and has 7. Two steady clocks are an hour fast. A validator boots on an empty disk with a wrong wall clock, first reaches those two, and takes their time. That happened in 3 of 16 boots, and in 0 of 9 on a chain founded by 7. Timestamps stayed right.

**Cause.** `node/src/clock/mod.rs` counts the genesis's validators until the node has a state. It should take no time before it knows the committee.
