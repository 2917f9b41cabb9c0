# A vanished list readmitted every certificate at the next start

**Found by** a model, by reading.

**Cause.** Only a running node remembered that its `tls` folder had had a list.

**Fix.** The file `withdrawn.seen` in the home records that. A node that starts with it and with no list answers every certificate with 503.

**Test.** `test_a_list_that_vanishes_readmits_nobody_at_the_next_start`.

**Cost.** To readmit all, an operator empties the list, and does not remove it.

**Rejected.** A copy of the last list could lack what was added while the node was down.
