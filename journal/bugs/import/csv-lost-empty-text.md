# A CSV export lost an empty text

**Found** by a model, testing 0.9.0 from outside (`csv-export-loses-empty-text`).

**Cause.** Any module's field with the name of one of Marrow's columns went into that column, where `""`, `null` and no field were one empty cell, and a number became a string. A twin: the column `other` passed through floats, which rounded numbers over 2^64.

**Fix.** Only a string goes into a column, and an empty one is guarded by an apostrophe, as 0.9.0's import already understands. All else goes into `other` as it is spelled.

**Wrong guess.** An empty text in `other` would have put JSON into each of Marrow's holds without a memo, and 0.9.0 refuses such a file.

**Test.** `any_value_under_the_name_of_a_column_comes_back_from_csv`.

**Cost.** An empty memo is now the cell `'`, and `guarded` names it.
