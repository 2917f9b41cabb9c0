# A mirror that was opened in a provisional upgrade kept the wrong accounts

A model found it, testing from outside.

**Cause.** `snapshot balances --owner` went by the provisional owners, and the feed does not stop at a return.

**Fix.** The command refuses while a return would change the member's accounts. `/v1/balance` names no owner for such an account, so `init --accounts` refuses it too.

**Test.** `a_members_balances_are_unknown_while_a_return_would_change_its_accounts`.

**The script** does not expect a refusal, so it ends as void.
