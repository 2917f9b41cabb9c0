# `genesis import` took a split hold id, and dropped a memo's own quotes

`ann,,,1,250,5` was meant as hold 1,250 of 5 cents, and became hold 1 of 250 cents with the memo `5`. MySQL's `INTO OUTFILE` with commas quotes nothing, so its memo `"urgent"` lost its quotes. Both imports exited with 0.

**Cause.** Both files are also valid CSV for other data, and each check had an exception for the reading that seemed likelier. Only the last number before a memo could be split, and commas and semicolons proved that the writer quotes.

**Fix.** Both exceptions are gone, so an ambiguous file gets a message with the cause.

- Any number before a memo of digits may be split. `--expect-total` settles that only if the two readings differ in their totals. It had also settled `1,250,250`, and any split id in a file with `amount` before `hold`, which it cannot tell apart. Those need `--keep-memos`.
- Needless quotes are in doubt with every delimiter, unless the file shows that its writer adds quotes. Quotes that the import itself asks for, as around a padded id, count for neither side.

The price is that some right files need an option: those with memos of digits after amounts of three digits, and those whose only quotes are needless. A wrong import cannot be undone once the chain runs, and a refusal costs one more run.

**Tests.** `a_cell_that_may_have_split_a_number_or_swallowed_rows_is_refused`, `a_total_does_not_settle_a_split_hold_id_that_leaves_it_unchanged` and `another_programs_escapes_and_guards_are_refused_unless_they_are_meant`.

**What cannot be told.** An unquoted file still loses the quotes of a memo that is just `""`, since those are the bytes with which PostgreSQL writes every empty text. The same holds for `"NULL"` and other cells whose quotes the import asks for,
and for a file with a memo that is itself a well-formed CSV cell that needs its quotes, such as `"say ""hi"""`. Refusing those would refuse what every standard writer gives.
