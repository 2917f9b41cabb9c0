# A call's time on real machines

**Decision.** Payment ids are looked up a batch at a time, and recorded beside a block's other writes. A missed tile is made in an evicted one's memory. The tiles' share and size stay.

**A block of envelopes with payment ids takes a fifth less processor time. Single transfers on 8 GiB gained 4%, so a call still takes about 32 µs, where the half-speed host needs 12.5.**

## Two cores: there was no idle core

[The bad day](../runs/where-the-time-goes.md) showed 33 µs a call, with the block's threads on one core of two. I expected serial stretches. Samples of both cores of an ordinary node, by time, showed none of weight.

| Who has the cores in a block | How much |
|---|---|
| The block's two threads | About 35 core-µs a call. For long stretches both are on one core |
| The thread that checks signatures ahead | A sixth as much. It has the other core in those stretches |
| The tunnel that carries the block's shards to 59 peers | Half a core for the first 200 to 300 ms |
| Other guests of the host | 16% of the 20 s that were sampled |
| Nobody | About a tenth, by eye |

A local node with the same memory looked alike. So only less work helps. It cannot be done earlier either: a call goes to the leader alone, and the others first see it in the block, which they run at once.

With 256 MiB of tiles a block of 20,000 calls misses about 9,500, by a simulation of the eviction. `transfer_blocks run --tile-mib 256` gave these core-µs a call, by profile.

| Part | All tiles | 256 MiB |
|---|---|---|
| The kernel | 1.2 | 3.2 |
| Hashing | 1.6 | 3.5 |
| The allocator and eviction | 0.7 | 2.4 |
| Copying, outlines and checksums | 2.4 | 3.6 |
| All, with 4.3 for signatures | 26.9 | 35.8 |

| Option | Result |
|---|---|
| **Reuse evicted tiles, and prefetch a group's memory before the reads** | Kept. The allocator, eviction and zeroing fell from 2.4 to 1.2, and the prefetching costs 0.3. Whole blocks took 35.3 and 35.2 core-µs against 35.1 and 35.7. Scaled by the time of signatures and the module, which did not change, that is 5% and 4% less |
| Tiles of 2 KiB | 25.9 core-µs against 27.2 without signatures, but 20.0 against 18.6 with all tiles in memory. One pair each. Not taken: it is only `TILE_BYTES` |
| Evict by counts of use | 11 to 13% fewer misses in the simulation. It visits more tiles for each that goes, and a large block would lose tiles between its read and its edit. Not built |
| Twice the share | 30% fewer misses in the simulation. A fold needs that memory for its files |
| All tiles between upgrades | A quarter less time. They would need memory of their own to give it back, and the upgrade's own blocks gain nothing. Not built |
| Keep only a tile's used pages | At three times the tiles, half the misses. Patches and edits work on whole tiles. Not built |

By that profile, a call would take about 24 µs there with no miss at all. What is left is [flat](one-pass.md#the-distance-to-the-floor), and mostly waits for memory.

## Eight cores: payment ids

At 100,000 calls a block in envelopes, the block's threads had three cores of eight. Samples by time showed why.

| What | How long, of about 750 ms | Change |
|---|---|---|
| Each envelope read and hashed a page of 16 KiB by itself, in one lane. All those pages shared one ring of the cache, since their keys start alike | 200 core-ms | One search for each batch. Long pages choose their ring by location |
| The records were sorted and written after the roots, mostly by one thread | 100 ms | Beside the roots |
| The first batches waited for the disk | Up to 100 ms | A commit dropped the start of any file that had lost 4 MiB, as if a sweep were going through it. I take that for the cause, since payment ids kill pages all over a file. It now spares the files that calls wrote |
| One thread numbered a batch's envelopes, and visited each call three times | About 100 core-ms locally | It numbers prepared names, and all cores visit the calls |
| The history packed the body, and then wrote both logs | 100 ms | The receipts are written while the body is packed |

```sh
transfer_blocks make GENESIS KEYS blocks 100000 16 6 --envelopes 5 --payment-ids && transfer_blocks run GENESIS blocks 8
```

These are µs a call for calls, roots and the state's commit, on 20 million accounts. The builds took turns on eight cores of their own, **but the host took over half of those cores' time.** So the wall times say little, and should be taken again on a quiet machine.

| Build | Processor time | Wall time |
|---|---|---|
| Before | 25.4, 26.0, 26.6, 25.7, 25.8 | 10.5, 12.9, 12.8, 13.7, 13.1 |
| The first three changes | 19.8, 21.6, 21.6, 21.6, 21.1 | 4.3, 10.5, 10.2, 9.9, 10.1 |
| And the numbering, with the reuse of tiles | 20.9, 21.1 | 10.0, 9.7 |

The run of 4.3 lost far less than the others, by the time of its signatures. The history is not in this benchmark, so that change is not timed, nor is the rule for the page cache by itself. 0.8.0 has no envelopes, and was not run.

Four validators with 300,000 accounts took 4,000 transfers a second in envelopes with payment ids for two minutes, once with each build, and every answer was right. Their block threads took 17.1 core-µs a call against 17.9.
That machine was overloaded, and the last full blocks of one node took 650 to 950 ms against 570 to 660. So this run shows no gain in wall time.
**The price is memory:** the peak was 1,392 MB against 1,181. The rings now grow to a page for each of a block's envelopes, up to 512 MiB.

## What stands in the way

- Each payment id rewrites a page of the system range, whose 16 KiB are part of the protocol. Once the records far outnumber a block's envelopes, each envelope reads one page, hashes it twice, and in time writes it.
- A batch's accounts are numbered by one thread, and so are the envelopes for the body's hash and for the history.
- The body could be packed while the votes come in. That is about 50 ms of such a block.
