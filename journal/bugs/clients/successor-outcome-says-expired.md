# A successor chain called a successful payment expired

**Found by** a model that tested on real processes. It posted a payment of the former chain to `/v1/outcome`, and all four validators said `expired`, which invites a second payment.

**Cause.** The route hashed the fields with its own chain id and checked no signature. A copy whose call was spaced otherwise had the same effect.

**Fix.** It refuses bytes that were not signed for its chain, with `bad-signature`. That costs one check of a signature for each request.

**Test.** `test_no_node_gives_the_outcome_of_a_transaction_of_another_chain`.
