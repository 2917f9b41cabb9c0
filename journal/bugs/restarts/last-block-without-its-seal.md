# The only validator with the state could not offer it

**Found by** seed 7 of `migration`, once a change to the pool had moved its faults. Three validators had been put back to height 0, and the fourth had lost power. No block followed in 300 s.

**Cause.** Consensus stores a final block and its seal in two writes, and the power failed between them. At its start the validator committed that block without the seal. A node offers only sealed states, and a second restart lost the earlier ones.
It had also pruned its first blocks, so the others could fetch nothing, and no later seal could come.

**Fix.** Consensus hands the node a block only once it has that block's seal or a later one.

**Cost.** After such a cut the block comes a second later, or from a peer.

**Test.** `a_validator_that_restarts_alone_can_prove_its_last_block` cuts the power at 16 moments. The seed passes with the fix too, but takes another course before it gets that far.
