# Calls on all cores, and the store's hot path

The executor was later [replaced](one-pass.md).

**Decision.** Run each call ahead of its turn on the bodies that its hints predict, and keep the result only if the ledger has those bodies in its
turn. Take a block's keys down the trie in groups, and hash many pages at once. No root, file, gas or weight changed.

**A block on eight cores takes a third less time. On two it takes a ninth less, where we needed over two fifths.**

## The problem

A call cost 42 core µs against a floor of 14, and the slowest of 60 two-core validators took 1,060 ms for 20,000. On eight cores, half of the time was
the one thread that ran calls. We had [rejected parallel calls](execution-speed.md#calls-stay-serial) because a third of them conflict. But the longest chain of
dependent calls is 8% of a block.

## Running calls side by side

| Option | Verdict |
|---|---|
| Run all on the batch's first state, and again on a conflict | The third that conflict would still run one by one |
| Schedule by hints and trust the schedule. A call that leaves its hints sends the block back to serial code | A spike had this. It needs a second path for weights, deadlines and folds, and a bug in the schedule is a wrong root |
| Threads wait for a call's forerunners | One thread that the kernel has put aside stops all |
| **Schedule by hints, and check each result's inputs in order** | The schedule decides only speed. Weights, limits and a leader's deadline stay in one serial loop |

A call runs ahead at most once and in its turn at most once, so wrong hints at worst double the runtime's work. Running ahead stops after about 5 ms of gas a thread, so a block
of heavy calls cannot outrun the check of its weight. Settings order nothing, since otherwise all payments in one currency would form one chain. After a write to one, its
later readers in that round run again.

A guess now names its inputs by [versions](fold-calls.md#what-was-built), and not by their bytes.

`engine/tests/engine/parallel.rs` compares 1, 2 and 5 threads. One test runs random programs with right, wrong and missing hints and one account in half of all steps, and the other
runs Marrow through a sweep and a fold. Both caught two planted bugs: checking only a call's first input, and not charging its first item.

## What each step gained

```sh
cargo build --release -p stepwise-lab --example transfer_blocks
transfer_blocks make V2 GENESIS blocks 20000 14 1 && MIMALLOC_PURGE_DELAY=-1 transfer_blocks run V2 blocks 2
```

That is a follower's whole block on 10 million `standin` accounts under `marrow-v2` and protocol 1, with signatures and a synced commit of the state, and without the history.
Every build reached every header. The figures are wall / core µs a call, as medians of three runs on a shared EPYC with AVX-512, at a load of about 45 on 32 cores.
The builds ran side by side on 2 threads, and in turn on 8.

| Build | 20,000 calls, 2 threads | 100,000 calls, 8 threads |
|---|---|---|
| Serial calls | 21.8 / 37.8 | 10.2 / 34.5 |
| Parallel calls | 21.3 / 38.4 | 7.2 / 35.3 |
| That, the store's changes, even batches of signatures and wider batches of calls | 19.4 / 34.1 | 6.5 / 29.5 |

A quiet machine without AVX-512 gave 21.6 / 39.0 before and 19.9 / 37.4 after parallel calls and the first two changes below on 2 cores, and 8.8 / 36.6 and 6.5 / 37.3 on 8. Live validators on 2 cores went only from
655 to 620 ms with those steps. Their caches are cold after five idle seconds.

The store's changes were too small to tell apart in whole blocks, so these are from profiles, in core µs a call.

| Change | Effect |
|---|---|
| SHA-256 in 16 lanes, for messages of any lengths. The libraries' kernels need one length | Hashing fell from 4.4 to 2.1, and feeding the lanes costs 0.5 |
| Going down a level at a time, with prefetching | Waiting in the cache fell from 1.3 to 0.3 on the quiet machine. More copying took most of that back |
| Branches' messages laid out padded | Rehashing changed records fell from 4.4 to 3.0 |
| A fold's searches for entries in the same groups | Within the noise of a fold's block |
| Two lanes of the SHA instructions, for processors without AVX-512 | Not timed on one |

## Wrong guess

We expected overlapping the waits for memory to halve the store's time. It is the volume that costs: for each cold account, a page and a branch record of 1 KiB are read twice, and the
record is copied, hashed in full and written. The profile is flat, as it was after [two](store-speed.md) [earlier](patches.md) rounds.

## Not built

| Idea | Why not |
|---|---|
| Branches flat in memory, changed in place | A spike halved the block beside parallel calls, but had no forks, inserts, sweep or recovery. It is a new store, and the only large gain that we know of |
| Keep a record's inner hashes | Two thirds of them are computed again unchanged. It would save about 1.5 µs, by estimate, and needs a new format. [Built later](deltas.md), in memory |
| Write the state while the history is synced | Clients would wait behind the state's writes for their answers |
| Hand the pool's ids to the leader | An id costs 0.3 µs, on all cores, and followers must compute it anyway |
| Cheaper signatures without AVX-512 | They cost 12 µs there against 3.5, a third of a block. Nearly half of that is one square root for each, inside the library |

## Beside a peer

`commonware-storage` 2026.10.0 ships a `constantinople` benchmark. We ran it and our `blocks` example at the same time, on two cores each of the shared machine, with 10 million keys and about 20,000 of them read and
updated a block. These are medians of ten blocks for the peer and 40 for ours, in one run each, with [format 3](deltas.md).

| Store | Read, update and root | Ours over it |
|---|---|---|
| `any::unordered::fixed::mmb` | 18 ms | 5.5 |
| `any::ordered::fixed::mmb` | 26 ms | 3.8 |
| Ours | 98 ms, and 38 for the synced commit | |

Format 2 had taken 268 and 77 ms over its first ten blocks on a busier machine, for ratios of 16 and 9.

The peer had 2 GiB of cache and an index of every key in memory, 32-byte values and uniform keys. It times no write or sync. Its root depends on the order of writes, which ours may not.
Ours had up to 800 MiB of cache, 75-byte values and Zipf keys, and also inserted and deleted 2,000 entries in pages of up to 16 KiB. Neither ran signatures or logic.
