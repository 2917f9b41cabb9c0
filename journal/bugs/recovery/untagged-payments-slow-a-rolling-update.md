# One member's untagged payments slow the chain in a rolling update

**Found by** a model, testing [the fix of K30](k30-loss-of-an-early-release.md#a-leader-that-lies-or-runs-070) on real processes. It is open.

**It takes** a loss that 0.6.0 signed, over f updated validators beside some of 0.7.0, and a client that omits `void.nonce_tag`, which 0.7.0 allows beyond `void.through`.

**How it showed.** A node of 0.7.0 got five payments a second, with blocks of 400 ms.

| Case | Blocks in 120 s |
|---|---|
| Untagged, 2 of 4 updated | 141 |
| Untagged, 3 of 7 updated | 134 and 134 |
| Tagged | 300 |
| Untagged, before that fix | 300 |

Gaps reached 8.9 s. The chain never stopped, and no read was refused. One such payment alone cost 18 to 37 blocks, and expired although it was accepted. In one run, with 1 of 4 updated and the next stopped for its update, 20 s brought 4 blocks of 50. After that one returned they brought 3, with gaps of 11 s.

**Cause.** Since 4cd27fdd, updated validators give no vote to a block with such a payment. A leader of 0.7.0 proposes it again and again, and its view times out each time.

**Why it stays.** An untagged payment looks like a lost one, and without that fix a lost payment can run again, which is worse. No fix is known that keeps the protection, and none was tried. It ends once all validators are updated, and does not begin if all clients send the tag first.

**Test.** None in the repository.
