# Validators did not try a return (K88)

**Found** by a model, testing from outside, with [a conversion and an inverse that share a mistake](return-garbles-new-owner.md).

**Cause.** A return got only the short check, which compares money and no other field.

**Fix.** A return gets the full trial. Each record is taken back, and the pair may differ only as the upgrade's author declared. Its shadow run does the same for what calls write meanwhile. `upgrade return --unsafe-skip-trial` overrules the validators.

**Way not taken.** The host cannot compare the fields when a call writes them, since declarations are no part of consensus.

**Tests.** `validators_object_to_a_return_that_changes_a_field`, `validators_object_to_a_return_that_garbles_a_record_written_after_their_full_trial`, and `test_a_return_that_changes_a_field_needs_the_operators_word` on real processes.

**Cost and limits.** A return is urgent, so validators report ready at once, and object only to what they find before the lock height. They miss what calls write after that, or in a block that the shadow run skips. The check below covers those.
A return that undoes an undeclared change of the conversion needs the option too.

## Records that no trial sees

Under a provisional `marrow-v2-recoded`, a hold with the memo `rent` that was placed after the lock height returned with `tner`.

**Fix.** Protocol 5 already had both modules export each written header, to compare its owner. It now does so for every written record, and compares each value that both rows have in one place and of one type. The call fails if one differs.

**Test.** `a_return_garbles_no_memo_that_is_written_after_its_lock_height`, which fails without the fix.

**Cost.** While an upgrade is provisional, each written entry or setting costs two more exports in gas. A transfer writes none. An upgrade that changes an exported value on purpose fails such calls until it is confirmed, even if it declares the change. Its author can export the new value under a new name.

**Way not taken.** Comparing only while a return is pending would miss what a short trial does not reach. It would also surprise operators with failing payments in an emergency, where now the rehearsal shows them before the upgrade.

## Fields that no row shows

Validators now object to a provisional upgrade unless that check is complete for it, and to any under protocol 4, which has no such check. [The decision](../../decisions/nothing-unchecked-goes-live.md#the-way-back) has the rule and what it leaves.

**Tests.** `validators_object_to_a_way_back_on_which_a_field_could_change_unseen` and `validators_object_to_a_way_back_under_a_protocol_that_compares_no_rows`.
