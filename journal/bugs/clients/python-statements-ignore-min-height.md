# Python's statements said that a confirmed payment had not run

A model found it, testing 0.7.0 from outside.

**Cause.** They ignored the client's height, and their routes took none.

**Fix.** A question that ends with the latest block sends `min_height`, and each answer raises the height.

**Test.** `test_statements_are_no_older_than_the_clients_height`.

**Cost.** A follower of 0.7.0 refuses that parameter, so it must be updated before the client.
