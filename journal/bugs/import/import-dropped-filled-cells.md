# An import dropped filled cells

**Found** by a model, testing 0.9.0 from outside (`import-drops-filled-cells`). A pledge in its account's line, and cash and a limit in a pledge's line, were gone with exit 0.

**Cause.** A field that the module's `Row` could parse counted as stored, though the record's exported row lacked it.

**Fix.** Such a field must prove that it is stored: the row is imported again with another value in it, or else with none, and the record must differ. For an account's own row the later own rows are replayed too, so a second row cannot clear it. A field of an entry's row that is not in the entry must show in the finished header.

**Wrong guess.** Leaving the field out is not enough as a probe. A stored default, such as `false`, then looks dropped, and a required field that the module ignores looks stored.

**Tests.** `a_filled_cell_that_no_record_stores_is_refused`, `a_text_that_repeats_the_accounts_is_no_loss`, `a_stored_field_that_the_row_leaves_out_is_imported_and_then_missed`. No test module takes two own rows, so the replay of later rows has no test.

**Cost.** One or two more calls of the module for each such field, and none for a module that exports what it imports. A sheet that repeats an account's numbers in its entries' lines is now refused.
