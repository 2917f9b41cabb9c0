# A member got 403 for its own account by its new number (K82)

A model saw it in a trial of a bank's day.

**Cause.** A member could read an index only under a key with its id.

**Fix.** It may also read a key under which an index lists just one record, if that is its own. The module then checks that no account has the alias for its id, so a name in the row of the member's account may be found absent.

Another's number and an unused one get the same refusal.

**Test.** `a_member_reads_its_own_account_by_its_new_number`.
