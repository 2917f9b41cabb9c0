# Validators did not try a return (K88)

**Found** by a model, testing from outside, with [a conversion and an inverse that share a mistake](return-garbles-new-owner.md).

**Cause.** A return got only the short check, which compares money and no other field.

**Fix.** A return gets the full trial. Each record is taken back, and the pair may differ only as the upgrade's author declared. Its shadow run does the same for what calls write meanwhile. `upgrade return --unsafe-skip-trial` overrules the validators.

**Way not taken.** The host cannot compare the fields when a call writes them, since declarations are no part of consensus.

**Tests.** `validators_object_to_a_return_that_changes_a_field`, `validators_object_to_a_return_that_garbles_a_record_written_after_their_full_trial`, and `test_a_return_that_changes_a_field_needs_the_operators_word` on real processes.

**Cost and limits.** A return is urgent, so validators report ready at once, and object only to what they find before the lock height. They miss what calls write after that, or in a block that the shadow run skips. Only protocol 5's check of owners covers those.
A return that undoes an undeclared change of the conversion needs the option too.

**Still open.** `known_issue_a_return_garbles_no_record_that_is_written_after_its_lock_height` shows that gap. Reports that wait would not close it, since the record does not exist yet. Only refusing the call would, which puts the declarations into consensus, or holds all payments during every return.
