# A payer's reference became a formula in the payee's statement

A model found it, testing 0.7.0 from outside.

**Cause.** The guard looked only at the first character, and a cell with a semicolon was not quoted.

**Fix.** Every cell that is no number is quoted. The guard also looks past spaces, and covers the account's id.

**Test.** `test_a_statement_prints_as_a_table_json_and_csv`. No spreadsheet was run. The script and its control hold.
