# Tests that changed with the fixes to the last regressions of 0.10.0

| Test | Change | Why it is as strict |
|---|---|---|
| `a_pool_takes_no_copy_of_a_payment_of_protocol_5_however_many_starts_it_may_have_had` | A new payment must be taken past 256 starts. It had to be refused | That refusal was the regression. Every copy must still be refused, and `a_pool_refuses_a_payment_whose_starts_it_cannot_all_try` has the refusal |
| `known_issue_a_named_payment_is_refused_after_its_copy_among_many_starts` | It lost its prefix and its expected panic | The bug is fixed |
| `after_a_late_block` in the trial's tests | Its last four lines are a function that a new test shares | They do the same |
| `tests/test_depot.py` | It has one more sound module and one more wrong one. `depot-2-query.wasm` was rebuilt, since a line of its source moved | It only gains cases |
