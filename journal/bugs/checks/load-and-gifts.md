# `load` took a conversion's gifts for wrong balances

A conversion may give an account's money to a pot. Those postings belong to block H, but are not among its results, which were all that `load` read. So it reported right balances as wrong.

`load` now reads the start of the feed at each block whose module differs from its parent's, and books the postings of conversions before that block's calls. Each must start from the amount in the books.
