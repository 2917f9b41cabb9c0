# A recovery that kept an invalid block stopped the chain for good

- **How it showed.** In a seeded disaster with a Byzantine validator, 23 recoveries in a row brought no block.
- **Cause.** The draft kept a block that cannot run. The new term could begin with no other, and every validator then reported that block as one that a recovery keeps, so each later draft kept it too.
- **Fix.** A validator runs the kept blocks before it takes a recovery, and refuses one that is invalid. `draft` lists who voted for each block, so the operators can draft again without those validators.
- **The first fix was half of one.** It only ran the blocks, and a voter also checks the timestamp, void transactions and the branch of approvals. Both now call one function. It exempts only the blocks that an accepted loss keeps, and no longer those of any recovery.
- **The second left two gaps** (K27, K28), which a model read and a test then showed. A made-up block could hold what an earlier loss made void, or have a timestamp in the future. A validator now refuses both before it takes the recovery: `no_recovery_keeps_a_liars_block_with_a_void_payment_or_a_future_stamp`. So one whose clock is over a minute behind a kept block that made up for a stall must correct it first.
- **Test.** `no_validator_takes_a_recovery_that_keeps_a_byzantine_validators_invalid_block`.
- **Way not taken.** Having each node run its blocks before it reports them. An honest one did so before it voted, and a Byzantine one would not.
