# `genesis import` read `1,000` as 1 in a row without a memo

[The earlier fix](import-guesses-amounts.md) needed a cell too many. `ann,,,7,1,000` has six cells, so it became a hold of 1 with the memo `000`, and a test demanded that.

**Fix.** An unquoted memo of three digits after an amount of one to three is in doubt, however many cells the row has, and also in an edited export. Quotes around the memo or `--expect-total` settle it.
Requiring `--expect-total` always lost, since a shorter file is a valid file.

**Test.** `a_cell_that_may_have_split_a_number_or_swallowed_rows_is_refused` now has that row among the refused ones.

A split hold id was still taken, until [a later fix](import-split-hold-id-and-whole-quotes.md).
