# A wrong inverse changed an owner in a return

[A trial](../../runs/trial-of-the-way-back.md) paid 999 cents into an account under a provisional `marrow-v2-lossy`, and returned. The account came back with another owner.

Of a record that a call wrote, the host checked only that the inverse kept the money. That was on purpose, so that an author could let a return drop a field such as a count.
But the host cannot tell a field that is dropped on purpose from one that is garbled.

| Option | Verdict |
|---|---|
| Compare decoded fields, and let the author list those that may be lost | The schema would become part of consensus, and a wrong list would be the same bug |
| Compare the old code's exported row with the new code's | Rows are the author's, and may leave a field out |
| **Convert the reverted record again, and demand the written bytes** | Chosen. It is the mirror of the check on conversions, and knows nothing of fields |

A call whose write fails that check now fails, until the operators confirm the upgrade. The conversion of any module on the way back will do, so that a repair of the conversion frees such calls too.

No field can be lost any more, so `lost_fields` left the reports, and a stored field that a return changes is a finding. The price is that an upgrade whose every payment sets a new field takes two steps.
A conversion and an inverse whose mistakes cancel still pass, as the manual says.

The test is `a_wrong_inverse_changes_no_owner_and_no_memo`. Four checks expected the loss, and now demand its absence:

| Check | Before | Now |
|---|---|---|
| `a_repair_extends_the_inverse_before_or_after_f_and_never_overrules_it` | The first inverse changes a memo | The first inverse makes that call fail |
| `a_conversion_that_does_not_come_back_and_an_inverse_that_garbles_a_new_record_both_fail` | The rehearsal reports a changed answer | The return changes nothing |
| The simulator's `returns` checker | Its books changed owners and memos in a return | Those calls fail, and a return leaves the books alone |
| `test_the_guide_works_as_written` | The guide's last example loses its count | That example is gone |
