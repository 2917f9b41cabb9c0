# What a call costs outside the store

**Decision.** Check signatures with a library that works on eight points at once. Keep calls serial, and prepare the next batch
on the other cores meanwhile. Wake fewer threads for each request. Leave the virtual machine alone. No result, gas or weight changed.

## The problem

On 2 cloud cores, 3,000 transfers a second took most of the 2 s budget, and the sweep stayed at its floor
([first-version.md](../runs/first-version.md)). An engine benchmark had hidden that, so this time we profiled a whole live validator of
0.1.0. It was one of four, held to 2 cores, with 6 million accounts, for 48 s before a migration.

| Share of its processor time | On |
|---|---|
| About a third | The store |
| About a fifth | Signatures |
| About a sixth | Switching and waking threads, in the kernel |
| 7% | The kernel clearing new pages |
| 3% | The runtime's own code: every `prepare`, `execute` and query |

We had suspected the virtual machine, and that each call is parsed twice. But `prepare` takes 0.7 µs and `execute` 1.6 µs, against
13 µs for a signature. The gas of `prepare` is also part of a block's weight, so every node must run it.

No signature is checked twice to speak of: a leader does not check its own block again, and a follower repeats only the share that
its own clients sent. But the door checks small batches, at several times the cost for each.

## Signatures

Microseconds for each signature on one core of an EPYC with AVX-512, for 19,800 transactions by 4,000 Zipf signers. The two largest
batches are sorted by signer. The machine was busy, and the first row varied by half between runs.

| Batch | 1 | 8 | 64 | 512 | 4,096 |
|---|---|---|---|---|---|
| ed25519-zebra, as in 0.1.0 | 57 | 32 | 26 | 17 | 11 |
| The same with its AVX-512 backend, which needs a compiler flag | 31 | 20 | 16 | 12 | 8.6 |
| **commonware-cryptography-curve25519** | 105 | 11 | 6.5 | 4.5 | 2.5 |

The first two decompress one point at a time, which was their largest cost in the profile. We took the third for batches of 4
or more. Live, a follower's 20,000 signatures fell from about 165 ms to 40.

It has three costs.

- **Its makers call it alpha,** as they do the erasure coding that consensus already uses. A wrong "yes" would let a forged transfer
  through. It follows ZIP-215, as the single check does. Our tests compare the two on 1,200 combinations of small-order points,
  unreduced coordinates and unreduced scalars, and change each field of a transaction in batches of seven sizes.
  We later [kept clients' signatures from it](../runs/dependencies-runtime.md).
- **It verifies only framed messages:** a length, a namespace and the rest. Our signed bytes are fixed, and start with `s`, which
  read as a length is 115. So we hand it the next 115 bytes as the namespace. A call under 14 bytes is too short for that, and
  goes to the old library.
- **It needs AVX-512.** We first used it everywhere. Then the comparison with the first version ran on another machine, and a
  follower's signatures took 194 to 226 ms where the old code took 149 to 170. We did not record that processor's flags, but the library's
  portable code is the only cause we can see. So a processor without AVX-512 IFMA now gets the old batches, and the tests run both
  libraries on every case. We have not timed that machine again.

## Calls stay serial

This was later [reversed](parallel-calls.md).

| Option | Verdict |
|---|---|
| Run calls in parallel, and again on a conflict | Not built. With Zipf traffic we estimate that a third of the calls in a window of 256 conflict. It would add work, and two cores have none to spare |
| Schedule by the places that `prepare` names | Not built. Those are only hints, and a weight depends on which call first touches an item, so a serial pass would remain |
| **Prepare and read the next 4,096 calls while these run** | Kept. It is about 40 lines, and cannot change a result: a header that is read ahead is dropped if a call has loaded it meanwhile |
| Batches of 8,192, or the whole block | 237 to 310 ms a block, against 255 to 313. No gain above the noise |

With the pipeline, execution keeps two cores busy: 489 ms of processor time in 255 ms. One batch for the whole block, which has no
overlap, reached 442 in 267. So on two cores the gain is small. It is meant for eight, where the serial part is the limit.

Of what is left of a block without its signatures, the engine and the machine are about a fifth and the store the rest. No function
of ours in that fifth stands out, and the largest are cache misses.

A node with these changes followed three of 0.1.0 through 33 blocks of up to 33,000 transactions and an enactment, and led some.
All four agreed on every root and weight.

## Requests

A query went from the API's threads to the chain's, to a blocking thread, and back the same way. It ran there at a block's
priority, too. It now runs on the API's own blocking threads. Up to 64 submitted transactions are checked without waking the pool for
parallel checks. Hex went to a vectorized library, since it was a tenth of the load generator's time. We did not time these apart.

## What was not worth doing

| Idea | Why not |
|---|---|
| One call into the runtime for a run of conversions | Of a sweep, the runtime's code is 35% and calling it about 20%. Batching could save half of the latter, and would need a second way to reset memory |
| Syncing history's three logs at once | An empty block commits in 7 ms on the cloud machines, with every sync |
| Link-time optimization | In four alternating series of three to six runs on 2-core machines, the median block was 12%, 4% and 10% faster, and 12% slower. Equal runs differed by a third. Thin LTO and one code unit showed nothing. Tests would need a build of their own |
| Building the signature library without overflow checks | 2.53 µs against 2.55 |

## 15,000 transfers a second

No fixed limit is in the way: a block's 28 MiB hold about 130,000 transfers, its weight on 8 cores 290,000, and a node forwards
5 MB a second. In one run without a migration, a block of 108,000 took 1,224 ms on 6 threads. But we had no idle 8-core machines.

On a machine that other work kept at a load average of 30 to 70, with 6 cores for each validator, 6,000 a second held and 15,000
**collapsed**. Blocks carried 12,000 to 60,000 transactions of the 99,000 that arrived, and the sweep stayed at its floor for 12
minutes. Eight of about 160 blocks passed the budget, by up to 388 ms. Most transactions were refused at least once, and 46 of 4.9
million were accepted and then expired. The roots agreed and no answer was wrong. We do not know how much of that was the
machine, and how much the cost of refusing the retries.

## Traffic had flattered us too

Standard traffic drew on a million accounts at most. Over 20 million, Zipf's law sends 18% of the draws to the others, and nearly each
of those is a page that no cache holds. Keeping all accounts in the load generator would take gigabytes at Marrow's size. So it still
keeps a million, and reads a rarer one when it is drawn. An account's rank is the end of its key. From a random key the generator
walks on, and takes each account with a chance inversely proportional to its rank.

## Planted bugs

| Bug | The test that failed |
|---|---|
| A header that was read ahead replaces one that a call has written | `calls_see_earlier_writes_though_their_items_were_read_ahead` |
| A call too short for a batch is not checked | `one_changed_transaction_fails_a_batch_of_any_size` |
