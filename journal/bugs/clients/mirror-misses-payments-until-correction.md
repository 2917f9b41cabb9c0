# A member's mirror lacked the payments between a wrong conversion and its correction

A model found it, testing 0.7.0 from outside.

**Cause.** The feed filters by the present owner. The mirror checked only that a balance has a row.

**Fix.** The mirror stops at the first posting whose `before` is more than its balance.

**Test.** `test_a_mirror_stops_at_a_posting_that_shows_money_which_it_has_missed`.

**What remains.** The cause is not fixed: a filtered feed still leaves those payments out, and tells nobody. The mirror notices only at the account's next posting, and only if it has missed more income than spending.
