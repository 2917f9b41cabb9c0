# After a return, a member's mirror lacked a final payment

A model found it, testing the fixes from outside. The mirror caught up while a provisional upgrade had garbled the owners, and the filter dropped its payment.

**Cause.** The filter goes by today's owner, and a return is no correction, so nothing stopped the reader later.

**Fix.** While an upgrade is provisional, the filter also asks its inverse who would own an account after a return. If the member is only one of the two owners, the call gets `parked`, and the cursor waits before it. After the return the reader goes on by itself.

**Test.** `a_members_feed_waits_at_an_account_that_a_provisional_upgrade_has_given_away`.

**Cost.** In that time, a filtered page takes one more inverse and export for each account. If the change of owner is meant, both members' feeds wait for the confirmation.

After a confirmation, [today's owner counts](mirror-misses-payments-until-correction.md).
