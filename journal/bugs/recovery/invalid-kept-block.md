# A recovery that kept an invalid block stopped the chain for good

- **How it showed.** In a seeded disaster with a Byzantine validator, 23 recoveries in a row brought no block.
- **Cause.** The draft kept a block that cannot run. The new term could begin with no other, and every validator then reported that block as one that a recovery keeps, so each later draft kept it too.
- **Fix.** A validator runs the kept blocks before it takes a recovery, and refuses one that is invalid. `draft` lists who voted for each block, so the operators can draft again without those validators.
- **The first fix was half of one.** It only ran the blocks, and a voter also checks the timestamp, void transactions and the branch of approvals. Both now call one function. It exempts only the blocks that an accepted loss keeps, and no longer those of any recovery.
- **What remains.** A Byzantine validator can make up a valid kept block. If the recovery accepts a loss, that block may hold what an earlier loss made void, and any kept block may have a timestamp in the future. Testimonies would need each block's certificate to rule that out.
- **Test.** `no_validator_takes_a_recovery_that_keeps_a_byzantine_validators_invalid_block`.
- **Way not taken.** Having each node run its blocks before it reports them. An honest one did so before it voted, and a Byzantine one would not.
