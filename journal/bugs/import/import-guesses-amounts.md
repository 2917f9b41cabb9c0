# `genesis import` read `1,000` as 1, and two stray quotes swallowed rows

Found by a model that wrote none of the code. `ann,,,7,1,000,` became a hold of 1 with the memo `000`. A memo that starts with a quote and a later one that ends with one made a memo of all rows between them. Both exited with 0.

**Cause.** Any empty cell past the last column was accepted, and so was any quoted cell of several lines.

**Fix.** Both are refused where the file can be read in two ways: a row with too many cells whose memo is digits that follow digits, and a quoted cell whose first and some later line are rows by themselves.
`--expect-total` or export's `guarded` column settles the doubt. Refusing every extra cell lost, since dumps that end each row with a delimiter import rightly.
A first try looked only at the later lines, and refused a right file whose first column is the memo.

**Test.** `a_cell_that_may_have_split_a_number_or_swallowed_rows_is_refused`.

**Limit.** `ann,,,7,1,000` with six cells is a right row with the memo `000`. Only the total shows otherwise.
