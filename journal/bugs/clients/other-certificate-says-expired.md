# With another member's certificate, both clients called a successful payment expired

A model found it, testing 0.7.0 from outside.

**Cause.** A block's results were narrowed to the certificate's member, and did not say so.

**Fix.** Narrowed results and searches name their `member`. The clients conclude nothing from them unless that is the signer.

**Test.** `test_only_blocks_that_would_show_a_payment_prove_its_expiry`, for both clients, and `test_a_bank_outlives_its_keys`.

**A twin.** Python's `statements.payment` gave None for a payment that its certificate may not see. It now raises `Refused`, unless the caller names the certificate's member as the `signer`.

Its test is `test_a_search_that_a_certificate_narrows_denies_only_that_members_payments`. Both fixes need a node and a client that are newer than 0.7.0.
