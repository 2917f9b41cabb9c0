# `load` called payments wrong if their currency came with the genesis

Found by a model that wrote none of the code. On a chain founded from a snapshot, transfers of USD "succeeded despite a missing currency".

**Cause.** The books learned currencies only from this chain's decisions, and began every supply at 0.

**Fix.** Each currency that a run's calls name is opened from the snapshot, with its issuer and supply, as accounts are. The row is in the record. Older records have none, and are judged from the decisions as before.

**Test.** `a_currency_from_before_the_opening_has_the_snapshots_issuer_and_supply`. There is no cost.
