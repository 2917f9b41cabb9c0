# A refused recovery halted every validator

Found by a model that wrote none of the code.

- **How it showed.** A file had gone stale. Three validators refused it and a laggard took it. The three later learnt it from the laggard, and halted on two histories.
- **Cause.** `apply` posted to all at once, and a peer's signed recovery counted as a sealed history.
- **Fix.** `apply` first asks every node, and sends nothing if one is ahead. A peer's recovery binds only with a seal of its term, and refusing one halts nobody. See [the rule](../../decisions/a-recovery-is-a-proposal.md).
- **Test.** `a_stale_recovery_that_one_laggard_takes_halts_nobody_and_a_new_home_mends_the_laggard`, in `sim/tests/nodes/recoveries.rs`. The chain's test that a recovery spreads before any block now demands the opposite.
- **Cost.** One more request to each node. A laggard that is given the file by hand [loses its vote record](stale-recovery-strands-its-taker.md).
