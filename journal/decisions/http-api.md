# The HTTP API: refusing without lying, and staying reachable

Two promises meet at the API. A read is right or a retryable refusal, and no flood may close the path to
governance. The first two sections are arguments; only the choice made was built.

## What a node says when it is not up to date

An operator needs `/v1/status` most when the node is syncing, stale or halted. A bank's client polls the same
route for a height to sign against.

| Option | Fault |
|---|---|
| 200 with the old height and a flag | Every client that forgets the flag takes old state for current |
| A bare 503 | The operator learns nothing |
| **503, with the node's condition in the problem under other field names** | A second route, `/v1/node`, for monitors that want 200 |

Metrics follow the same rule: the chain's gauges vanish while the node does not serve. Finalized blocks are
the exception, since they cannot go stale.

A block that the node lacks has three answers. Up to 100 heights ahead it is 503, because another node may
just have finalized it. Further ahead, on a node that is up to date, it is 404. Pruned, it is 410.

## Bounds

One limit on concurrent requests would let waiting clients take every place: 3,000 transactions a second
that each wait 8 s for finality hold 24,000 requests. So each kind of work has its own lane, and the last
connections are kept for governance and health, one request each. The first draft had three holes, all found
by reading it as a flood would:

- Bounding bytes does not bound arrays. `[0,0,...]` of 20 KB needs 10,000 problems, about 2 MB. Elements now
  have a bound of their own.
- Queries went straight to the blocking threads, which also run blocks. They now take turns, and a turn lasts
  until the work ends, even if its client hangs up.
- Reads of blocks and of governance shared their turns, so one could starve the other.

A refused body is drained for up to 5 s after the answer. Closing at once resets the connection, and a client
that writes before it reads sees a broken pipe instead of the 413.

With a limit of 10,000 connections (20,000 open files), 17,000 waiting requests were sent to one validator:
10,000 were held and 7,000 got 429. Memory rose by 217 MB, 22 KB for each. Meanwhile `/readyz`, `/v1/status`,
`/v1/upgrade` and `/metrics` each answered within 2 ms, and a motion was decided in the next block.

## What single submissions cost

One of four validators took 30,000 requests in 10 s from a Python client, with signatures and fsync on and 6 s
blocks. The figure is that process's whole CPU time, running the blocks included. Every accepted
transaction was found as succeeded in a block. The 32-core machine had a load average near 70 and each row is
one run, so the figures are rough.

| Sent as | CPU each | Answer p50 | Answer p99 |
|---|---|---|---|
| Single transactions | 209 µs | 8 ms | 89 ms |
| Arrays of 100 | 77 µs | 6 ms | 24 ms |
| Queries for absent accounts | 267 µs (202 and 337 in shorter runs) | 2 ms | 72 ms |

At 3,000 a second, single submissions take 0.6 of a core where arrays take 0.2. The node already checks
overlapping submissions together. In a profile of the queries half the time was in the kernel, most of it
switching and waking threads, and under 2% in the runtime's code. So the next gain is in fewer hand-offs:
see below.

## What a read costs

Reads are 93% of requests in standard traffic. Each row is one run of `scripts/bench traffic` with 500,000 accounts, on two cores each of a busy machine. The three ran side by side.

| Queries run on | Threads for clients | Their core µs for each call in the chain |
|---|---|---|
| A blocking thread, as in 0.4.0 | 2 | 23.9 |
| The connection's thread, unless one has lately taken over 1 ms | 2 | 20.9 |
| **The same** | **1** | 18.9 |

A read on the connection's thread stalls that thread's other clients. So after a slow one, reads go to the blocking threads for ten times as long.
Batching queries was not built: at 250 a second for each node there is rarely a second one to batch. Of what is left, over a third is the kernel, which on loopback also delivers to the client.

Signatures at the door take 24 µs each, in batches of about 33. That is 6 µs for each call in the chain with four validators, and would be 0.4 with 60. The wide library would
save most of it, and stays away from strangers' input for [the reasons given before](../runs/dependencies-runtime.md#should-a-ledger-trust-the-alpha-signature-library).
curve25519-dalek's AVX-512 backend was not tried: it needs a compiler flag that fails the build on other processors.

## Separate operators, one motion

A motion's hash covers its expiry. The first draft set it a fixed distance from the current height, so 60
operators who each ran `upgrade pause` would have signed several motions, and perhaps none would have passed.
A draft now joins an open motion for the same action, and otherwise rounds its expiry up to a multiple of 100.

## A refusal after a lost answer

If a submission times out and its repeat is refused as expired, the refusal does not show that the first copy
never ran. So after any attempt that may have got through, the client believes only a final status, and
otherwise says "outcome unknown". Alone, that would make a typo wait two minutes whenever the first node is
down. The client now asks `/readyz` before each attempt, so such a node does not count as one.

## Planted bugs

Each of these seven made a test fail: ignoring `Retry-After`; trusting a refusal after a lost answer; not
charging for large bodies; not draining a refused body; letting spare connections use every lane; `/readyz`
saying yes on a stale node; and drafting a fresh motion for each operator.

## Every limit on requests

These details were true when the manual was shortened for 0.7.0, and are too rare for it.

| What | Limit |
|---|---|
| A call or a query | 128 KiB |
| A body of transactions or governance | 8 MiB |
| A recovery | Two full blocks in hex, and 1 MiB beside them. All that arrive at once share that room. Blocks are decoded only after the operators' signatures are checked |
| An array | 10,000 transactions, and 100,000 in all arrays being checked |
| Headers | 32 KiB |
| `wait` | 60 seconds |
| Connections | 16,384, or half the limit on open files. A few more may each ask once for governance or status |
| An idle connection; an answer that nobody reads | 75 seconds; 15 seconds |

Each kind of request has room of its own, so a flood of one leaves the others free. Each also takes 30,000 requests a second from one address, by default.
No kind gets more than half of the connections. Past a limit the answer is `busy`.

| Kind | Requests at once | Bodies in memory |
|---|---|---|
| Sending transactions | 8,192 | 64 MiB |
| Queries and checks | 8,192 | 64 MiB |
| Outcomes and blocks | 8,192 | 128 MiB |
| The feed | 1,024 | 128 MiB |
| Proofs | 64 | 64 MiB |
| `/v1/sync` | 128 | 128 MiB |
| Sending governance | 256 | 32 MiB |
| Changes of keys, of 8 KiB each | 256 | 2 MiB |
| `/v1/tip` | 1,024 | 32 MiB |
| Status, upgrade and metrics | 1,024 | 32 MiB |

| Parameter or field | Meaning |
|---|---|
| `from` | A block's height, or the `next` of the page before, which is a string and means the same on every node. A successor chain refuses its predecessor's, and a chain that gave up blocks one that has read past them. From protocol 4 on, `next` ends in the hash of the last block that was read, and a node with another block there answers `other-history` |
| `account`, `owner` | Only the calls and postings of one account or member. A page has the field `owner` if that filter or a certificate has narrowed it to all of one member's accounts |
| `past_corrections` | `true` reads on through a correction before protocol 4. It suits a reader that only wants the outcomes of calls |
| `limit` | Up to 10,000 calls, by default 1,000. A page also ends after 4 MiB, 1,000 blocks or 20,000 filtered calls, so it may be short or empty |
| `complete_height` | The last block whose calls all come before `next`. You have caught up when it reaches the highest `height` that any node has shown |
| `time_ms` | The block's timestamp. It can go back, so order calls by `height` and `index` |
| `call` | The text that was signed. If the call failed, it need not be JSON |
| `signer`, `nonce` | Null unless a member sent the call |
| `references` | The call's payment references, if it has any |
