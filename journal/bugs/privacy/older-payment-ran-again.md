# A payment from before protocol 6 ran again with another start (L7, L8)

Both were known from reading. A model, testing 0.9.0 from outside, showed L8 with `pooled-copy-runs-again-after-the-raise`: a paused validator held the second copy across the raise, and the payee got 2,000 for 1,000.

**Cause.** The state has only the ids of those payments, so a copy is found by trying starts. Only a client's request tried any. It tried the first 256 lives on record, whether or not they could be this payment's, and then took it for new.

**Fix.**

- The search covers only the starts that this expiry can have had before the raise. That alone finds the payment of L7's test, which has few.
- If more than 256 are left, the node cannot know, and refuses with a retryable answer. `/v1/outcome` says `unknown`. It does so too once such an outcome may have been forgotten, where it said `expired` for a copy that had paid.
- A pool searches its whole queue once, when it first follows a state of protocol 6 or later, and then each call that a peer forwards. A leader that builds ahead of that state searches what it offers.
- Under protocol 7 a block that holds such a call is invalid, so a lying leader gains nothing.

[The earlier decision](../../decisions/one-identity.md) rejected both the refusal and the search in blocks for their cost. A wrong answer is worse.

**Tests.** The last five in `engine/tests/engine/long_lives.rs`, `a_payment_of_an_earlier_protocol_is_found_among_any_number_of_lives`, and `a_copy_that_a_pool_holds_across_the_raise_to_protocol_6_does_not_run`.

**Cost.** Only while outcomes from before protocol 6 are on record, and only for calls outside envelopes. A member that left over 256 lives can shut out those whose nonce names no start, until the outcomes are forgotten. Each takes up to 256 hashes and lookups in a block, which no weight charges. That was not timed.

**A gap in the first fix.** It skipped the search for a call whose nonce names its start, since the supplied clients sign no copy of that. A bank's own signer can, and a tester's `named-copy-runs-again-after-the-raise` paid twice. These are searched too now: `a_pool_takes_no_payment_that_names_its_start_after_a_copy_of_protocol_5`.

**What remains.** Past 256 starts such a call is let through, since refusing it would shut out the supplied clients: `known_issue_a_named_payment_is_refused_after_its_copy_among_many_starts`. Protocol 6 is frozen, so under it a lying leader can still run a copy that the bank has signed: `known_issue_no_block_of_protocol_6_holds_a_copy_of_a_payment_of_protocol_5`. Below protocol 6, copies are different payments by the rules.

## What it shuts out

This is open, and 0.9.0 did not have it. In a tester's `raise-shuts-out-supplied-clients`, one bank made 260 long-lived payments under protocol 5. After the raise, another bank's ordinary payments from Python's `settle` and from `tx sign` got 503 and expired. Of those with a 202 at the raise, 4 of 29 and 2 of 23 were dropped. With 200 lives all ran.

Those signers give a short-lived payment a wholly random nonce, which names no start. The search also counts lives of every member and every expiry. Naming the start in both signers would not help installed clients. An exact list of the starts that each expiry has had would, and needs one pass over the old outcomes.
