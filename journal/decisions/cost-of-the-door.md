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
| The wide library at the door | 6 | [It must not be the only check between a stranger and the money](dependencies-runtime.md#should-a-ledger-trust-the-alpha-signature-library) |
| Answer after the wide check, and repeat it in large batches before forwarding | 2 | Calls would reach leaders later, and a 202 could be withdrawn |
| Wait 250 ms to fill batches | 2 | A client that sends one call after another on each connection would slow down fifty times |
| `curve25519-dalek`'s own AVX-512 code, by `--cfg curve25519_dalek_backend="avx512"` | 2 | It is chosen at run time, and worth measuring. It changes the build of consensus too |
| Keep members' keys decompressed | 1 | The library cannot, so we would write the batch's equation ourselves |

Envelopes put many calls under one signature, which is the way to the floor.
