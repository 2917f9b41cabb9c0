# A long-lived call's outcome weighed nothing

**Found by** reading. The state keeps the outcome of each long-lived transaction, which costs a read and a write. Only an honest leader's limit on writes bounded that work.

**Fix.** Protocol 5 charges both as weight. Older protocols are frozen, and keep the leader's limit.

**Cost.** Such a call weighs 12,000 more, so a block that weight limits holds fewer.

**Test.** `a_long_lived_call_weighs_its_outcome`.
