# A repair did not reach a large parked account in a paused fold

Found by a model that wrote none of the code, on 0.5.0.

**How it showed.** 61 blocks after the repair, queries still got `parked`.

**Cause.** Only the sweep's retry takes a large account off the parked list, and a pause stopped the retry.

**Fix.** Under protocol 3 a fold's retry runs in the operators' pause, within the ceilings. The account's job then waits for a demand, like any other in a pause. Under protocol 2 the operators must resume the sweep.

**Test.** `a_repair_reaches_a_large_parked_account_in_a_pause` in `crates/ledger/engine/tests/engine/fold.rs`.

**Cost.** The retry also converts the small parked accounts during the pause, as a call on them would.
