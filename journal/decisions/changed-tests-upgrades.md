# Tests that changed with the fixes to upgrades

The fees of `marrow-jobs` now gather in the treasury's bucket `owed`, and not in its balance ([K86](../bugs/checks/any-treasury.md)).

| Test | Change | Why it is as strict |
|---|---|---|
| `engine/tests/engine/due.rs`, two tests | They read `owed` | The amounts are the same, and the balance must also be 0 |
| `marrow-jobs/tests/jobs.rs`, the order of calls | It reads `owed` | The amount is the same |
| `known_issue_no_member_can_make_the_treasury_its_own` | It is an ordinary test. It wanted the `open` refused, and now wants the member unable to spend | It checks the loss itself, and that the operators can pay out every cent |
| `sim/src/check/schedules.rs` | The model adds fees to `owed` | Every balance and position is still compared. The treasury's `owed` is not, but the host checks that each call keeps the total |
| `tests/test_across_accounts.py` | The operators pay the fees out before the snapshot. It also holds and lifts schedules | No assertion changed |
| `tests/test_motions.py`, the repeated call | It also repeats with other spacing | Only an assertion was added |
