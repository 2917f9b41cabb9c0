# `rehearse` passed without comparing the calls on a fold's large accounts

The new side of the comparison takes no sweep steps, so calls on an account that needs a job were set aside, and a warning counted them. In generated traffic the largest account is also the busiest.

**Fix.** The comparison first converts each large account that a call or the script names. A call that still cannot be compared fails the rehearsal, unless something is parked.
Only failing lost, since it would fail every right fold of a ledger with a large account.

**Test.** `calls_on_a_large_account_of_a_fold_are_compared`.
