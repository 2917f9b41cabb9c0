# `load` failed a sound chain if a call tried to add or issue the original currency

A model that wrote none of the code found it on real processes.

- **Cause.** The judge parsed a currency's code in two ways. `add_currency` and `issue` skipped the one that knows `MRW`, so its row was read as that of an added currency, which has an issuer and a supply.
- **Fix.** Every code goes through `Names::currency`. An issue of `MRW` counts as malformed, as it does on nodes.
- **Test.** `a_call_that_tries_to_add_or_issue_the_original_currency_is_judged_like_any_other`.
