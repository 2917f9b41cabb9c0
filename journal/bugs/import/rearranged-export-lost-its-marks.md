# An export that a spreadsheet had rearranged lost its marks

**Found** by a tool that saves a sample as people do, on 142 variants of three files of the depot. None gave a wrong ledger, and the rest came from reading why ten ordinary forms were refused.

**Cause.** The marks and the note were read at the end of a line, and not in the cell `guarded`. So another order of columns lost them, and a tab as the separator passed for a note. With `--code`, an export was known only by its last two columns, in lower case. A space after each separator was stored as part of a text.

**Fix.** The marks are read in their cell, and the two columns are found by name. A text with spaces under a header with spaces is refused, as it is without `--code`.

**Tests.** `an_export_that_a_spreadsheet_has_rearranged_keeps_its_root_and_its_note`, `a_space_after_each_separator_is_not_stored_as_text`.
