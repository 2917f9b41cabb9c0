# A member's statements count the foreign accounts that paid a levy (open)

A model found it, testing the fixes from outside. It takes an upgrade that moves money to a pot, which none of Marrow's does.

**Cause.** The feed gives a member an `index` that counts only its own conversions. Statements give the place among all, so the gap between two own accounts counts the foreign ones between them.

**Ways that were weighed.** Counting as the feed does means looking up the owner of every conversion in the block, which may be millions, for each statement. Giving every conversion the index 0 would merge them in a bank's table whose key is the height and index.

It needs a count for each owner in the index's files. That was not built.

**Test.** `known_issue_a_statements_index_counts_no_conversion_that_its_reader_cannot_see`.
