# An export with `--json` lost its note of payment ids

**Found** by reading (L55), and shown by a model, testing 0.9.0 from outside (`json-export-pays-file-again`). A file that was sent again to the new chain was paid twice.

**Cause.** The note was white space, which an array never got, and which any program that rewrites rows removes. The same row of the list had a misspelt kind in `held_calls`, which suspended nothing.

**Fix.** Payment ids get the row `not_exported` in every format, and an array has that row for every kind of decision. An import holds each suspended kind against the module, as `upgrade hold` does.

**Tests.** `rewritten_rows_still_tell_of_payment_ids_and_an_array_of_every_decision`, `a_misspelt_suspension_is_refused`, `a_suspended_kind_must_be_one_of_the_modules`.

**Still open.** Rewritten lines lose the note of other decisions, unless they have that row. [The decision](../../decisions/what-an-export-lacks.md) says why, and why L56 stays.

**Cost.** Readers meet one more row without an `account` while the chain has records of payment ids. The outside checker `checker7.py` skips only the rows with `member`, and must skip this one too.
