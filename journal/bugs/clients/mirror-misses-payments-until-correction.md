# A member's mirror lacked the payments between a wrong conversion and its correction

A model found it, testing 0.7.0 from outside.

**Cause.** The feed filters by the present owner. The mirror checked only that a balance has a row.

**Fix.** The mirror stops at the first posting whose `before` is more than its balance.

**Test.** `test_a_mirror_stops_at_a_posting_that_shows_money_which_it_has_missed`.

**The cause's fix.** A feed that is filtered by owner stops with `corrected` at a correction whose wrong and right header differ in whether the member owns the account. The mirror then stops too, unless it read its first page after that correction.

If the present module cannot read the wrong header, the feed stops the account's present owner. Recording owners in postings lost, since it costs an export for every payment.

**Its test.** `test_a_correction_stops_the_readers_of_the_member_whose_account_it_gives_back`.

**A hole in that fix.** A model showed that a new mirror passed the correction even if its opening balances were from after the wrong upgrade. They must now be older than that upgrade. The test is `test_a_correction_stops_a_new_mirror_whose_balances_have_the_wrong_owners`.

The member is now also [told at the upgrade](k79-history-follows-the-account.md).
