# Any member could own the treasury of `marrow-jobs` (K86)

**Found** by a model, testing from outside. It opened the account `treasury` as an ordinary member, and got every bank's fees.

**Cause.** The fees went to the available balance of an id that anybody can open.

**Fix.** They gather in that header's bucket `owed`, which only the operators' new call `pay_out` can spend. Letting the operators appoint the account instead would have let a member block all fees by taking the id. The layout and the cells are unchanged, so the module, now named `marrow-jobs-2`, follows the released one without a migration.

**Test.** `no_member_can_make_the_treasury_its_own`.

**Cost and limits.** Operators must pass a call to spend fees. What the old module has paid stays paid. The account's owner still sees its postings.
