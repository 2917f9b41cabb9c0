# `load` called a parked payment lost, and passed a member's early rejection (K158)

**Found by** a model, by reading.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A payment on a parked item counted as lost | A read that had no answer before the repair, or was answered after it, counted as "not parked" | The record has each such answer's height. Before a repair, a payment is lost only if all its items were read under the code of that time. Otherwise the run fails `coverage`, and says why | `a_call_that_expired_before_a_repair_is_lost_only_if_its_items_were_read_under_the_old_code` |
| A member could be turned away up to 100 blocks before its removal | Any removal in the transaction's life excused it | The removal must come at most one block after the node's next shown height | `a_member_is_not_turned_away_before_its_removal` |
| A correction's amounts passed as checked | The books follow its postings | [They are listed as not judged](k157-load-and-a-modules-own-rules.md) | `a_posting_must_start_from_the_books_amount` |

A correction is any code that the operators choose, so only `verify` can judge it. An answer that differs on a corrected account already failed the run as unproven.

**Cost.** One more line in the record for each look at late payments in a migration.
