# A rehearsal in the middle of a fold fails with shorter blocks

**Open, and new with [amended headers](../../decisions/amended-headers.md).** A model found it while testing those.

**How it shows.** A fold is paused, and payments have amended accounts of 600 to 1,200 holds. `rehearse --block-time 100ms` of its repair exits with "an account no longer folds as it did". It did so in 2 of 2 runs, and not without that option or under protocol 6. The chain is unharmed.

**Cause,** from reading. The option lowers the weight of a step, and with it the size from which an account is large. An amended account must stay small. A live change of the block time keeps that size through a migration, in `engine/src/governance/timing.rs`, and the option does not.

**A fix to try.** Have the rehearsal change its block time by that same function. It has no test.
