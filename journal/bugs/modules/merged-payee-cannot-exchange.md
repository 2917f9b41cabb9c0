# A merged account could not accept an offer

**Found** by a model, testing from outside. Its `exchange` failed with `insufficient funds`.

**Cause.** The price was taken from the merged header, which is empty.

**Fix.** The price comes from the account that has the money. `exchange` and `capture` take either id of the payee.

**Test.** `a_merged_payee_exchanges_under_either_id`.

**Cost and limits.** Those two calls make a few more reads.
