# A validator that alone took a recovery stayed out for good

It was a known cost of [the rule for recoveries](../../decisions/a-recovery-is-a-proposal.md).

**How it showed.** A split healed, and three validators went on. The fourth took the stale file by hand, and waited in a term that nobody else would join.

**Cause.** A node never forgot a handover, and its vote record had left the old term.

**Fix.** While its recovery has sealed nothing, a validator asks the others for their tips. If a quorum has gone on without that recovery, past every block that it keeps or gives up, more than f honest validators will never take it.
The node then restarts, drops the recovery and its vote record, and returns as after a lost disk. `node/src/life/stranded.rs` has the steps.

One later seal is not enough. An old home can show a block that operators gave up, while the new term is alive.

**Test.** `a_validator_that_alone_took_a_stale_recovery_comes_back_by_itself`, in `sim/tests/nodes/recoveries.rs`.

**Cost.** It logs one halt, and is one of the f until it votes again. It must reach a quorum of its own epoch, so one that sleeps until most of those have left is still replaced by hand.
