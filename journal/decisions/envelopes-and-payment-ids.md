# The formats of envelopes and payment ids

These are fixed here before they are built, so that the executor, the pool and the weights leave room for them. Nothing below runs yet, and its figures are arithmetic unless they say otherwise.

**The problem.** Without AVX-512, checking one signature for each call takes 8.3 core-µs (measured on 0.8.0), and 30,000 transfers a second allow 9 in all. And a bank that sends a file again with new nonces pays twice.

## One new signed form

An *envelope* is 1 to 1,024 calls of one member, in 256 KiB at most. Numbers are big-endian.

| Bytes | Field |
|---|---|
| 14 | `stepwise-tx-v3` |
| 32, 32 | The chain id, and the member's id |
| 8, 8 | The first and the last height at which a call may run. A first of 0 means 100 blocks before the last |
| 16 | The nonce |
| 1, and up to 64 | The payment id's length and its UTF-8, compared byte for byte. A length of 0 means none |
| 4 and the text, for each call | Its length, and the call |

Its id is the SHA-256 of those bytes. That is also the first call's id, and call `i` after it has the SHA-256 of the envelope's id and `i` in four bytes.
So a transaction with a payment id is an envelope of one call, and `GET /v1/transactions/ID` answers for any call. In JSON it is today's transaction with `calls` in place of `call`, or with `payment_id`, or both.

| Option | Verdict |
|---|---|
| A second new form for single transactions with an id | Two forms to sign, check and store, for one rule |
| Call ids that are the envelope's id with a counter | They save a hash of 14 to 25 ns. But a payee would learn that the payroll had at least so many rows |
| Signing a Merkle root, so that a late call needs only its path | No bank's signer does that in a few lines. It also doubles the hashing of every call, for the rare late one |
| **Signing the calls themselves** | Chosen. A late call brings its whole envelope into a second block, and pays for those bytes in weight. The limit of 256 KiB bounds that |

## In a block

The body lists its envelopes once, and then its calls in the order in which they run. Each is either today's transaction, or the number of an envelope and of a call in it, in six bytes.
Every listed envelope must have a call that runs. A call that has run, or must wait, is left out, and the pool keeps the envelope until each call has run or it expires.

**The order that a member can rely on:** within one block, an envelope's calls run in their own order. A call that must wait is overtaken. Nothing orders two envelopes. So no payment should depend on another's outcome.

Spreading a member's calls is the leader's policy. I first wanted the protocol to fix the order, since running them in a row measured 1.6 times slower on eight cores. But a leader can already fill a block with one account's calls, so the weight must cover that anyway.
And a computed order shifts whenever the leader drops a call.

## Payment ids

The state keeps one record under the hash of the member and the id. It has a digest of the calls alone, the first envelope's id, and each call's height and outcome if it has run.

- An envelope with that id and digest is a *repeat*, whatever its nonce, life or key. Only its calls that have never run may run, and a node answers for the others from the record. So a file that expired half done is finished by sending it again.
- One with another digest can never be in a block. A node refuses it with `payment-id-reused`, and one that it had accepted ends as `failed` with that error.
- `GET /v1/payment-ids/ID` gives the record to its member.

**A record stays until three days of block time and 43,200 blocks have both passed** since its last call ran. Time alone would let an outage or a leap of the clock erase every record just when banks send again. Blocks alone would be 72 minutes at 100 ms.
An envelope with a payment id lives 14,400 blocks at most, so whatever competed with the first has expired before the record goes.

A record takes about 150 bytes with its place in the queue of expiries, and more for failures. At 15,000 a second with an id on each single call, three days would be 580 GB. With 1,000 calls under each id they are under 1 GB.
So the weight charges the record's two written pages, its later deletion, and its bytes.

An envelope with no payment id is remembered as today: in memory if it lives 100 blocks, and else under its identity in the state.

## Where it meets other features

Each row needs a test.

| Feature | Rule |
|---|---|
| The feed, statements, the mirror | They see calls, each with its own id. The sender alone also sees the envelope's id and the payment id |
| Proofs | A receipt is a call's, so proofs of outcomes keep their form |
| Privacy | Only its member and operators get an envelope's bytes. One member's ids never meet another's |
| Holds, parked and folding accounts | They hold back a call, and never its envelope |
| Keys | No id covers the key. If it is revoked while calls wait, the member signs the same bytes with another |
| Long lives | The identity is the id with a first height of 0 |
| The shadow run | It repeats calls, and never looks at envelopes |
| An upgrade, a return, a correction | Records of ids are the node's own, so no conversion touches them. A corrected payment keeps its first outcome |
| A recovery with a loss | The records of lost blocks go with those blocks, so sending again pays once. The nonce's tag is demanded as today |
| `genesis from-snapshot` | It must carry the records over, or a new chain would pay a resent file again |

## Compact calls

They are built only if they still gain 15%. A compact call would be text too, and a module would declare that it reads it, so nothing above changes.
