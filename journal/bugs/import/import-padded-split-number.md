# `genesis import` still read `1,000` as 1 after a space

Found by a model that wrote none of the code, in [the fix of the unpadded case](import-guesses-amounts.md).

**Cause.** That guard looked for bare digits, but amounts are trimmed before they are read. By reading, `1,000.50` passed it too.

**Fix.** The guard trims, and allows a decimal point.

**Test.** Two more rows in `a_cell_that_may_have_split_a_number_or_swallowed_rows_is_refused`.
