# New rules ignored their signed ceiling (K92)

**Found** by a model, testing from outside. In a migration, a module without a conversion was enacted with a ceiling of 5 items, and blocks swept 100.

**Cause.** Only a repair set its ceiling.

**Fix.** From protocol 5, any ceiling in such a motion binds. Under older ones `propose` refuses it.

**Test.** `the_ceiling_that_was_decided_last_binds_from_protocol_5`.

**Cost and limits.** None.
