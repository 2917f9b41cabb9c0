# Envelopes and payment ids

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

Its id is the SHA-256 of those bytes. A lone call has that id too. Among several, call `i` has the SHA-256 of the envelope's id and `i` in four bytes.
So a transaction with a payment id is an envelope of one call, and `GET /v1/transactions/ID` answers for any call. In JSON it is today's transaction with `calls` in place of `call`, or with `payment_id`, or both.

| Option | Verdict |
|---|---|
| A second new form for single transactions with an id | Two forms to sign, check and store, for one rule |
| Call ids that are the envelope's id with a counter | They save a hash of 14 to 25 ns. But a payee would learn that the payroll had at least so many rows |
| The first call has the envelope's id | The first plan. But that call's payee could then compute every other call's id |
| Signing a Merkle root, so that a late call needs only its path | No bank's signer does that in a few lines. It also doubles the hashing of every call, for the rare late one |
| **Signing the calls themselves** | Chosen. A late call brings its whole envelope into a second block, and pays for those bytes in weight. The limit of 256 KiB bounds that |

## In a block

In memory, a call of an envelope is an ordinary `Transaction` with its own text and a pointer to the envelope, which computes each of its hashes once. So the pool, receipts, the shadow run and the offline tools hardly changed.
A second kind of entry would have touched about a hundred files. The price is one copy of each text, as a single transaction has.

The body lists its envelopes once, then eight bytes for the place of each of their calls, and then the plain transactions as before. The planned six bytes would have needed a tag on every plain transaction.
Every listed envelope must have a call that runs. A call that has run, or must wait, is left out, and the pool keeps the envelope until each call has run or it expires.

**The order that a member can rely on:** within one block, an envelope's calls run in their own order. A block is invalid unless the index rises among all envelopes of one payment, and that one rule also keeps a call from running twice in it. A call that must wait is overtaken. Nothing orders two envelopes. So no payment should depend on another's outcome.

Spreading a member's calls is the leader's policy. I first wanted the protocol to fix the order, since running them in a row measured 1.6 times slower on eight cores. But a leader can already fill a block with one account's calls, so the weight must cover that anyway.
And a computed order shifts whenever the leader drops a call.

## Payment ids

The state keeps one record under the hash of the member and the id. It has a digest of the calls alone, the first envelope's id, and each call's height and outcome if it has run.

- An envelope with that id and digest is a *repeat*, whatever its nonce, life or key. Only its calls that have never run may run, and a node answers for the others from the record. So a file that expired half done is finished by sending it again.
- One with another digest can never be in a block. A node refuses it with `payment-id-reused`, and one that it had accepted ends as `failed` with that error.
- `GET /v1/payment-ids/ID` gives the record to its member.

**A record stays until three days of block time and 43,200 blocks have both passed** since its last call ran. Time alone would let an outage or a leap of the clock erase every record just when banks send again. Blocks alone would be 72 minutes at 100 ms.
An envelope with a payment id lives 14,400 blocks at most, so whatever competed with the first has expired before the record goes.

A record takes about 230 bytes with its place in the queue of expiries, and more for failures. At 15,000 a second with an id on each single call, three days would be 890 GB. With 1,000 calls under each id they are 1.4 GB.
So the weight charges the record's two written pages, its later deletion, and its bytes.

An envelope's ending counts only what ran by its own expiry. So `expired` never turns into `succeeded`, though a later repeat may run that call.
The promise ends with the record: a repeat that is still alive then can run. Closing that gap would keep each record for another 14,400 blocks, and only move the edge.

An envelope with no payment id is remembered call by call, as single transactions are: in memory if it lives 100 blocks, and else in the state.

## Where it meets other features

The tests are `engine/tests/engine/envelopes.rs`, `tests/test_envelope_readers.py`, and one each beside those of the trial, corrections and recoveries.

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
| `genesis from-snapshot` | It carries the records over with a height of 0, and the genesis document has their hash. An export lacks them, so its import demands `--drop payment-ids` |

## What it costs

A follower's whole work on blocks of 60,000 standard calls, in core-µs a call. These are the example `transfer_blocks` on two cores with AVX-512 and 500,000 accounts, in three alternating runs while the machine's other cores were busy.

| Calls in an envelope | Reading | Signatures | Calls | Roots | All | Body, in bytes a call |
|---|---|---|---|---|---|---|
| Single transactions | 0.1 | 3.5 | 7.8 | 2.0 | 13.1 to 13.7 | 217 |
| Up to 1,024 | 0.4 | 0.5 | 6.8 | 1.7 | 9.5 to 9.7 | 110 |
| Up to 1,024, with a payment id | 0.4 | 0.5 | 7.6 | 2.3 | 10.3 to 11.5 | 110 |
| Up to 10, with a payment id | 0.6 | 0.8 | 9.3 | 2.9 | 13.7 to 13.9 | 122 |
| 1, with a payment id | 1.1 | 5.3 | 23.8 | 9.5 | 40.6 to 42.5 | 249 |

So an envelope with an id pays for itself from about ten calls on, and **an id on every single call triples its cost.** Its profile is flat: SHA-256 has 12%, page faults 9%, the default hasher in `call_list.rs` 8% and copying 7%.
What is left of signatures is hashing the texts. The calls themselves are now seven tenths of the work.

## A follower, and the history

`feed.py --statements --envelopes --rate 15000` ran for two minutes on 2 million accounts, twice, on two builds. The follower had two cores, and kept statements and the archive while a client read its feed. Every answer of `load` was right.

| | First run | Second run |
|---|---|---|
| From a block's stamp until the follower had indexed its 100,000 calls | 2.5 to 4.4 s | 2.6 to 6.1 s |
| Reading that block's feed | 0.5 to 0.8 s | 0.5 to 1.1 s |
| The follower's core-µs a call, of the 121 that it has | 47 | 52 |
| The index of statements, with its journal, in bytes a call | 548 | 591 |

The lag did not grow. The runs were too short to show the index's later merges.

The history keeps **64 bytes for a call** of standard traffic, where a single transfer took 133. That traffic's envelopes had only five calls each, so about 20 of those bytes are signatures, nonces and ids.
A salary run of 50,000 rows took 18 bytes a payment. The last 116 blocks also keep plain receipts, at 62 to 67 bytes a call.

## An envelope that outweighs its block

The first call of an envelope in each block pays for the envelope and for its payment id's record. The largest envelope weighs 37 standard transfers, and the smallest block holds 20. So such a call got a 202 and could never run.
The record was worse: with a thousand failures it weighs over 150 transfers, and it grows after the 202.

| Option | Verdict |
|---|---|
| Refuse such an envelope at the door | It cannot know the record's later size. Clients must always cut a file alike, so they could not pay it at all |
| Raise the smallest block to some 400 transfers | It takes the small capacities away, and a raised chain may have one |
| **An envelope with its record weighs a quarter of the block at most** | Chosen. A lying leader can then bring four for less than their price, which by the price table is at most 1,300 transfers' work. Blocks of over that size never meet the cap |

## What went wrong

- The bound on a block's receipts followed from the least size of a transaction. A block of very many failing calls in envelopes could have been final, and then unreadable from the history. A block now holds 2^20 calls at most.
- A record that was stamped in the future was first given a new stamp at the head of the queue. That would have let only one block's worth of them go every three days. It now moves to the back.
- Four of the simulator's first twelve seeds reported a false `expired`. Its client had asked the state alone, where the API also searches the blocks for a copy with no start.
- One of the next 88 seeds found a repeat still `pending` at the height at which its payment had run, since the pool's task was a block behind. The status now asks the served state.

Compact calls were not built, and their gain was not measured again.
