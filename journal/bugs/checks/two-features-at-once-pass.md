# A changed call passed if it failed only on a record with two features

Found by [the trial of the authoring guide](../../runs/trial-of-authoring.md).

- **How it showed.** An upgrade made the call that releases an expired hold fail on holds in another currency. Every check passed it.
- **Cause.** The checks tried ledgers that differ from an example's in one stored value. Invariants tie values together, so no such ledger had a hold with both an expiry and another currency.
  Each request was already repeated in every example's ledger, but alone, and with its own account and hold.
- **Fix.** The running module makes further ledgers by its own calls, so each is one that a chain can have. After every call of an example, `runtimes/schema/src/crossings.rs` runs the rest of every example,
  renamed to that call's account, signer and arguments. Two calls of one kind are also merged, and each call is repeated with other numbers before the rest of its example.
- **Test.** `a_call_is_tried_on_what_other_examples_and_other_numbers_set_up`, where the expiry comes from a later call or from an argument. It finds nothing without the fix.
- **Cost.** `runtime check` of `marrow-v3` against `marrow-v2.1` took 0.87 s of processor time, up from 0.76 s, in one run each. The number of histories grows with the square of the examples' calls.
- **Not covered.** Three features at once, and calls that name the same thing by different arguments.
