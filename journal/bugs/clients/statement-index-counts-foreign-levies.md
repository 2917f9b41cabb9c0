# A member's statements count the foreign accounts that paid a levy

A model found it, testing the fixes from outside. It takes an upgrade that moves money to a pot, which none of Marrow's does.

**Cause.** The feed gives a member an `index` that counts only its own conversions. Statements give the place among all, so the gap between two own accounts counts the foreign ones between them.

**Fix.** A member's statements, searches and their `next` count as its feed does. Giving every conversion the index 0 lost, since it would merge them in a bank's table whose key is the height and index.

**Test.** `a_statements_index_counts_no_conversion_that_its_reader_cannot_see`.

**Cost.** After each start, the first requests for that block look up the owner of every conversion in it, for 2 s each, and get `not-yet` until that is done. The follower keeps 4 bytes for each conversion. It was not measured on a large ledger.

A follower of 0.7.0 refuses a member's `next` that points into the block of an upgrade.
