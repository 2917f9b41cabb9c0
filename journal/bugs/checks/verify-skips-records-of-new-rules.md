# `verify` compared no records for new rules

**Found** by a model, testing from outside. It passed a chain that gave a wrong balance.

**Cause.** Records were compared only when the layout changed.

**Fix.** Each repair and each upgrade of the rules is compared with the last sound module of its layout. What a later module mends becomes a warning. After a faulty migration, the last module is held against the old layout, as before.

**Test.** `rules_that_misread_records_fail_until_sound_ones_replace_them`.

**Cost and limits.** One more pass over the ledger for each such upgrade.
