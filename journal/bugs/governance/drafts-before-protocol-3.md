# Commands drafted upgrades and corrections under protocols that do not guard them

Under protocol 2 a leader can run a stale correction twice, lift a correction's hold, or turn an old cancellation on another change. Those rules are frozen.

**Fix.** `upgrade propose` and `correction propose` decline below protocol 3, and name `upgrade protocol`. That motion needs no module and works during a migration, so no chain is trapped. A repair on such a chain now waits for that change's notice first.

**Not changed.** Motions that 0.6.0 drafted can still be approved, uploaded and cancelled. `devnet upgrade` works under any protocol, since the tests of old rules need it.

**Tests.** `test_no_upgrade_is_drafted_before_protocol_3` in `tests/test_motions.py`, and `chains_of_the_first_two_protocols_take_the_newest_and_then_an_upgrade` in `crates/tools/cli/tests/released`.
