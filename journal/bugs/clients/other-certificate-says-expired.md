# With another member's certificate, both clients called a successful payment expired

A model found it, testing 0.7.0 from outside.

**Cause.** A block's results were narrowed to the certificate's member, and did not say so.

**Fix.** Narrowed results and searches name their `member`. The clients conclude nothing from them unless that is the signer.

**Test.** `test_only_blocks_that_would_show_a_payment_prove_its_expiry`, for both clients, and `test_a_bank_outlives_its_keys`.

**What remains.** Both the node and the client must be newer than 0.7.0. Python's `statements.payment` has only an id, so it still gives None for a payment that its certificate may not see.
