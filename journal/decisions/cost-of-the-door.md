# What a call costs before its block

## The problem

Two thirds of a validator's time for a call lay outside the block. `capacity.py --rate 3000 --accounts 1000000` ran four two-core validators on a shared 2.8 GHz Xeon, and `perf` sampled one of them for 24 s.
Each column is one run. A node takes a quarter of the calls at its door, and the figures are for every call of the network.

| Core µs a call | Before | With [the new pool](reservations.md) |
|---|---|---|
| Signatures at the door | 8.4 | 8.3 |
| The queue: inserting | 1.4 | 0.3 |
| Choosing what to forward | 0.6 | 0.1 |
| Ordering a block | 0.4 | 0.1 |
| Following a final block | 0.8 | 0.4 |
| Checking forwarded calls | 1.0 | 1.0 |
| **All of the pool's jobs** | **15.2** | **12.0** |

## What gained

The queue's own work fell from 3.1 to 0.9 µs. It kept two ordered sets for each member, found members and shares in trees of 32-byte keys, and took a square root at each look-up.
Now a call has its member's place in one table, shares are worked out once a block, and new calls are looked at when a batch is sent.

The price is a pass over the whole queue for each order. With 600,000 calls waiting, on a busy machine, a leader's order took 197 ms, the front for a leader 282 ms, and a final block 165 ms.

## What is left

A signature at the door takes 33 µs, in batches of about 33. A third of that decompresses two points, and half is the sum of their multiples. Each is checked there once, so on 60 validators it is 0.6 µs a call.
None of these was built. Their gains are estimates from the profile, for four validators.

| Option | Gain in µs, of about 70 | Why not |
|---|---|---|
| The wide library at the door | 6 | [It must not be the only check between a stranger and the money](../runs/dependencies-runtime.md#should-a-ledger-trust-the-alpha-signature-library) |
| Answer after the wide check, and repeat it in large batches before forwarding | 2 | Calls would reach leaders later, and a 202 could be withdrawn |
| Wait 250 ms to fill batches | 2 | A client that sends one call after another on each connection would slow down fifty times |
| `curve25519-dalek`'s own AVX-512 code, by `--cfg curve25519_dalek_backend="avx512"` | 2 | It is chosen at run time, and worth measuring. It changes the build of consensus too |
| Keep members' keys decompressed | 1 | The library cannot, so we would write the batch's equation ourselves |

## With envelopes

`capacity.py` ran four two-core validators with 10 million accounts, on cores of their own of a busy 32-core EPYC. Each row is one run of six blocks, unless it says otherwise, with every answer checked and no overrun.
`load` lets a call wait a second for its envelope. Its 4,000 Zipf members then put about five to eight calls in each.

| Offered a second | Carried | p99 of the worst block | Core µs a call: all; in the block; API; pool and links; signatures outside the block |
|---|---|---|---|
| 3,000, as single calls | 3,034 | 6.4 s | 67; 19; 19; 19; about 7 |
| 18,000 | 18,084 | 8.7 s | 32; 14; 8.5; 6.4; 2.3 |
| 22,000 | 20,071 | 13.5 s, and rising | 36; 15; 9.6; 7.9; 2.5 |
| 30,000, before the changes below | 21,074 | 33 s, and rising | 43; 15; 11; 13; 3.7 |
| 30,000, after them | 21,974 | 28 s, and rising | 38; 14; 10; 11; 3.0 |

**The aim of 30,000 is missed, and the leader's fuse is the limit.** A node used 1.4 of its two cores, but a leader stops after one second. A call runs in about 12 core-µs, and reads take a quarter of a core meanwhile, so a block holds 120,000 to 150,000 calls.
30,000 transfers a second are 200,000, which need 8.7 core-µs a call. A fuse at two thirds of the budget was refused, since voters took up to 1.65 s for what a leader built in one.

| Change | In the profile, µs a call before and after |
|---|---|
| A final block's calls leave the queue in the order of their arrival, and an entry has its envelope's address at hand | Removing from the index and counting envelopes took 0.42 and 0.29. Each is now under 0.16 |
| The order sorts keys, and follows no pointer to compare two | All sorting took 0.30, and takes 0.13 |
| Envelopes are numbered with a faster hash | It took 0.38, on the path from a proposal to its vote. It is no longer among the largest |

They were measured together, and in another build of the store, so the rows above do not show their gain alone. Spreading a member's calls was not timed by itself.

**A million salaries** from one member, beside 3,000 transfers a second at a capacity of 18,000, took 56, 57 and 56 s from the command's start to its end. Its calls took 6 µs each in a block's wall time.
In the first two runs the other traffic's p99 was 10.9 and 10.7 s. I blamed `load` for decoding blocks on its busy threads, and moving that changed nothing. The payer was the busiest member, whose own 4% of the traffic waited behind its file. With another payer, the third run had 8.9 s.

## Why a single call is not a third cheaper

At 3,000 a second the whole process still takes about as long as 0.8.0's, which was not run beside it again. No part outside the block is large:

| Part | µs a call | What stands in the way |
|---|---|---|
| Waking threads | 12 | A wake costs about 80 µs on these virtual machines. An idle node has 170 a second, and a request to the pool passes several threads |
| Signatures at the door | 7 | The options above. Batches of 33 cannot grow without a wait |
| HTTP, JSON and sockets | 9 | A read costs 85 to 100 µs under load, of which a third is the kernel's |
| New pages for the heap | 4 | They fell in the first minute, which a longer run would leave out |
| Looking at the free memory | 1.5 | Gone: it now looks once a second while memory is ample |

By estimate, a thread of its own for the pool would save 3 µs, a path around the router for queries 2, and `curve25519-dalek`'s AVX-512 code 1.3. Two thirds needs 18. None was built.
