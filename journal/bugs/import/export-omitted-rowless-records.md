# An export left out records without a row, and the import called the file whole

**Found** by a model, testing 0.9.0 from outside (`export-omits-rowless-money`). 400 of 20,000 shares were gone.

**Cause.** `export` dropped each empty row without a look at the record. The twins were settings without a row, and stored fields that a row leaves out.

**Fix.** After the rows, `export` gives each account's rows to the module's `import`, and compares the result with the stored bytes. A difference that an import would not see becomes the row `not_exported`, which an import refuses. The same pass takes each account's owner from the field that the module marks, where a text search of the rows did before. [The decision](../../decisions/what-an-export-lacks.md) has the options.

**Tests.** `a_record_without_a_row_is_named_in_an_account_of_any_size`, `a_stored_field_that_the_row_leaves_out_is_imported_and_then_missed`, `an_open_migration_gives_the_converted_ledger`. A parked record is checked only for having a row. No test module has a setting without a row.

**Still open.** A fold raises each account's generation, which is part of its keys and which no row has. So its export gives the same records under another root (`known_issue_a_folded_ledger_comes_back_with_the_same_root`).

**Cost.** An export reads the ledger twice. In three alternating runs on four busy cores, 200,000 `standin` accounts took 1.56 to 1.69 s of user time, where they took 0.64 to 0.67. For 20,000 `marrow` accounts it was 1.51 to 1.76 s, against 0.76 to 0.86. The rows still come first, so `export | head` is as quick as before.
