# A repair's older ceiling replaced a newer one (K93)

**Found** by a model, testing from outside. An `upgrade pace` in a repair's notice ended at the repair's height.

**Cause.** The repair set its ceiling whenever that had been signed.

**Fix.** From protocol 5, `pace` also changes the pending terms. Under older ones the command refuses. In a migration `propose` now defaults to the ceiling in force.

**Test.** `the_ceiling_that_was_decided_last_binds_from_protocol_5` and `test_no_ceiling_is_ignored_or_lifted_unasked`.

**Cost and limits.** Below protocol 5, operators can only pause during such a notice.
