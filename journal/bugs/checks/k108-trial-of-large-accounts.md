# The trial checks no invariant of a large account (K108)

**Found** by a model, by reading. It is open: `marrow-v3-half` passes the trial on a ledger whose only account has 3,000 holds.

**Cause.** An invariant may read any entry, and the trial discards each part of a large account's fold to bound a validator's memory and disk. `rehearse` keeps them in a scratch file, and finds it. No such file was built for validators.

The shadow run also starts each call from the running code's writes. So it misses a fault that only an earlier, declared difference sets off.

**Test.** `known_issue_the_trial_checks_the_invariants_of_a_large_account`.
