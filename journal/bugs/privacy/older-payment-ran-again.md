# A payment from before protocol 6 ran again with another start (L7, L8)

Both were known from reading. A model, testing 0.9.0 from outside, showed L8 with `pooled-copy-runs-again-after-the-raise`: a paused validator held the second copy across the raise, and the payee got 2,000 for 1,000.

**Cause.** The state has only the ids of those payments, so a copy is found by trying starts. Only a client's request tried any. It tried the first 256 lives on record, whether or not they could be this payment's, and then took it for new.

**The first fix.**

- The search covers only the starts that this expiry can have had before the raise. That alone finds the payment of L7's test, which has few.
- If more than 256 are left, the node cannot know, and refuses with a retryable answer. `/v1/outcome` says `unknown`. It does so too once such an outcome may have been forgotten, where it said `expired` for a copy that had paid.
- A pool searches its whole queue once, when it first follows a state of protocol 6 or later, and then each call that a peer forwards. A leader that builds ahead of that state searches what it offers.
- Under protocol 7 a block that holds such a call is invalid, so a lying leader gains nothing.

[The earlier decision](../../decisions/one-identity.md) rejected both the refusal and the search in blocks for their cost. A wrong answer is worse.

**Tests.** The last five in `engine/tests/engine/long_lives.rs`, `a_payment_of_an_earlier_protocol_is_found_among_any_number_of_lives`, and `a_copy_that_a_pool_holds_across_the_raise_to_protocol_6_does_not_run`.

**Cost.** Only while outcomes from before protocol 6 are on record, and only for calls outside envelopes. A member that left over 256 lives can shut out those whose nonce names no start, until the outcomes are forgotten. Each takes up to 256 hashes and lookups in a block, which no weight charges. That was not timed.

**A gap in the first fix.** It skipped the search for a call whose nonce names its start, since the supplied clients sign no copy of that. A bank's own signer can, and a tester's `named-copy-runs-again-after-the-raise` paid twice. These are searched too now: `a_pool_takes_no_payment_that_names_its_start_after_a_copy_of_protocol_5`.

## What it shuts out

That fix was a regression. In a tester's `raise-shuts-out-supplied-clients`, one bank made 260 long-lived payments under protocol 5. After the raise, another bank's ordinary payments from Python's `settle` and from `tx sign` got 503 and expired. Of those with a 202 at the raise, 4 of 29 and 2 of 23 were dropped. With 200 lives all ran. Those signers give a short-lived payment a nonce that names no start. A call whose nonce named one was let through instead, and could run twice.

| Option | Verdict |
|---|---|
| List the exact starts of each expiry, from one pass over the old outcomes | Impossible. An outcome is filed under twice its expiry less its start, with the block in which it ran, and that does not give the expiry |
| Take the expiries from those blocks | A node may have pruned them, or never had them |
| Have both signers name their start | It does nothing for installed clients, and keeps the wrong answer for named calls |
| **Try every start, in an index in memory** | Taken. One pass gives four bytes of each id, and rules out starts after the block in which a payment ran. A start then costs one hash |
| The same in blocks | No weight charges for it, so one block could take many seconds. A block still tries 256 starts, and no longer refuses what it cannot tell |

A pool stops after hashing 32 MiB, which is about 190,000 starts for a transfer. It then refuses any call outside an envelope, whatever its nonce.

The search for one new transfer took this long, on two quiet cores, with one payment in each of so many blocks. Three alternating runs differed by under 6%.

| Possible starts | Before | After | First search in a process |
|---|---|---|---|
| 200 | 0.36 ms | 0.37 ms | 3.0 ms |
| 260 | 0.50 ms, and refused | 0.05 ms | 4.2 ms |
| 3,600 | 0.57 ms, and refused | 0.76 ms | 8.5 ms |
| 20,000 | 0.54 ms, and refused | 4.3 ms | 15 ms |

The pool's one thread does this, so with 20,000 starts a node takes about 230 such payments a second, and envelopes wait behind them. At the raise it searches its whole queue at once. The pass was not timed on millions of outcomes.

The script and its control now hold, with all 88 payments that had a 202. The tests are `many_lives_of_protocol_5_shut_out_no_new_payment_of_any_expiry`, `a_named_payment_is_refused_after_its_copy_among_many_starts` and `a_pool_refuses_a_payment_whose_starts_it_cannot_all_try`.

## A lying leader under protocol 6

Protocol 6 is frozen, so a block of it may hold a copy that the bank has signed. Validators now make a block's search before they vote, and withhold their vote if it finds one. That rests on over a third of them having this release. The test is `a_lying_leader_of_protocol_6_runs_no_copy_of_a_payment_of_protocol_5`. The search delays the vote by up to 0.5 ms of one core for each call outside an envelope, only while such outcomes are on record. It uses the pool's index if there is one.

## What remains

A lying leader can still run such a copy if it has over 256 possible starts: `known_issue_no_block_holds_a_copy_of_a_payment_of_protocol_5_among_many_starts`. The first fix barred that under protocol 7 for calls whose nonce names no start, at the price above.

The whole search before a vote was rejected. Without a limit, one block could keep every validator busy for minutes. With a limit that passes, the liar pads its block. With one that refuses, honest leaders would offer the same heavy calls for ever, unless a weight for each start held them back. That weight is not built.

Below protocol 6, copies are different payments by the rules.
