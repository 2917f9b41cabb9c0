# `rehearse` and `verify` read the state once

**The problem.** Both read the state three times: for the engine's sweep, for the reference, and for the recount at F. At Marrow's size each read takes 50 minutes.

## What was built

| Read | Now | Other options |
|---|---|---|
| The reference's | It follows the sweep in stretches of 64 MiB, and finds them in the page cache. The two share only a key. In a rehearsal they take turns, so that blocks are still timed alone | Let the reference lead: the rehearsed sweep would then never wait for the disk. Run the calls first, and lay them over one pass: a rehearsal does not know its calls beforehand |
| The recount's | It reads the leaves that calls have changed. The builder hashes those, takes every other hash from its own first build, and checks the trie's shape. Money and cells are counted by difference. On any doubt all items are recounted | Trust the root of the replay: it shares its edits with the engine |
| The invariants' at F | An account is read again only if an entry changed, or a field that an invariant over entries reads | Read every account that a call touched. A spike of 0.8.0 did, and that cost as much as a scan |
| A rehearsal's traffic | It reads an account's holds when it first releases one | |

`verify` keeps the blocks in a scratch file until the reference is built. If they outgrow a 32nd of the ledger, the reference goes ahead alone. Indexes and sums are now counted in the conversion's pass.

**The disk.** A rehearsal counts the entries that its calls name, a fold's first calls on old accounts, and what the stager writes. Counting the store's own reads was the other option, but those depend on the rehearsing machine's caches. The times on a named disk are a model, which no live run has tested.

## Figures

Reads are from the device, in a memory cgroup, from a cold cache. Each is one run on a very busy machine.

| `rehearse` v2, 2.0 GB of `marrow`, 1.5 GiB, four threads | Reads of the state |
|---|---|
| 0.8.0 | 2.9 |
| Following the sweep, and recounting changes | 2.0 |
| And reading holds lazily | 1.4 |

On 1.0 GB with 1.3 GiB, `sizes.py` gave 1.4 reads for both `rehearse` and `verify` of v2. With 15 threads and 1.5 GiB, which left the page cache 0.2 GB, that rehearsal read 2.1.

**The fold misses the aim of 1.5:** there `rehearse` read 4.3 times and `verify` 3.7. The tools left the page cache only 0.2 to 0.3 GiB. The stager's census, which reads a small ledger whole, and the calls' random reads are the likely causes. Neither was measured apart, and no larger fold was run.

## Wrong guesses, and what is left

- **"The three passes are all the reads."** Choosing the traffic's accounts read 1.3 GB, for the holds of 20,000 accounts of which a short rehearsal uses few.
- Calls read pages at random, and a small ledger has few pages. So a small ledger shows more reads than the slope.
- Large accounts are still read apart, and in a rehearsal only after the blocks. They are about 3% of a `marrow` ledger.
- A sweep takes all headers and then all entries, and the reference follows only the larger half. So a ledger of equal halves that does not fit in memory is read 1.5 times.
- A repair, a return, a broken invariant or code that keeps the layout takes further reads.
- Every predicted time from H to F is for a validator that has converted nothing before H.
