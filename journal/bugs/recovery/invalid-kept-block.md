# A recovery that kept an invalid block stopped the chain for good

- **How it showed.** In a seeded disaster with a Byzantine validator, 23 recoveries in a row brought no block.
- **Cause.** The draft kept a block that cannot run. The new term could begin with no other, and every validator then reported that block as one that a recovery keeps, so each later draft kept it too.
- **Fix.** A validator runs the kept blocks before it takes a recovery, and refuses one that is invalid. `draft` lists who voted for each block, so the operators can draft again without those validators.
- **Test.** `no_validator_takes_a_recovery_that_keeps_a_byzantine_validators_invalid_block`.
- **Way not taken.** Having each node run its blocks before it reports them. An honest one did so before it voted, and a Byzantine one would not.
