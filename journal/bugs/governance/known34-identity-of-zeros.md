# The wide signature library takes (0, 0, 0) for the identity

**Found by** reading. It never showed. A sum that became (0, 0, 0) would stay so, and pass a batch with any forgery in it.

**Why no input leads there.** This is from the source of `commonware-cryptography-curve25519` 2026.10.0, which is pinned.

1. The sum's only points are the base point, the identity as padding, and what `GAffine::decompress_batch` gives for each key and each `R`.
2. That gives a point only if `v x² = u` holds for its `x`, which is the curve's equation. Any other lane fails the batch in `verify_pipeline`, before the sum begins.
3. The addition formula is complete on this curve, since `a` is a square and `d` is not. So from points of the curve it never gives Z = 0, and nor does doubling.

So it takes a fault in the library's arithmetic. No test can rule that out, for this library or the other.

**Test.** `no_encoding_of_a_point_hides_a_forgery_beside_it` in `crates/ledger/engine/src/signatures.rs` puts 533 odd encodings beside a forgery, as a key, as `R` and as both. It passed from the start, and guards an update of the library.

**Not chosen.** Removing the library [costs 125 ms of each block](../../runs/dependencies-runtime.md#should-a-ledger-trust-the-alpha-signature-library).
