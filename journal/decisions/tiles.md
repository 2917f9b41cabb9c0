# Headers in tiles

**Decision.** The leaves of the headers' trie are *tiles*: subtrees of at most 4 KiB, each one record. A node keeps them in memory with their hashes, and a block changes them in place. There is no second structure, and roots and proofs are unchanged.

## The problem

A call cost 18 core-µs in its block, against a floor of 5. The profile was flat by function, but the store's rows added up to a third. For each header, a block found its page in a ring or read and hashed it, copied and patched it twice,
and compared it with its base. It then rewrote one branch record for each sixteen pages. A spike with tiles under a fixed array was 1.45 to 1.9 times as fast, but had no sweep, proofs, sync, recovery or forks.

## Options

| Option | Verdict |
|---|---|
| The spike's array of tiles, with a log and a rolling checkpoint | Not built. It is a second store. Splices, differences, sync, proofs, the cleaner and recovery would each exist twice, and its depth is fixed |
| Immutable tiles, copied on each change, under counted pointers | Not built. By estimate, a copy of 3 KB and sixteen counts for each branch cost as much as all the hashing |
| Tiles of 16 KiB, in place of the lowest branch records | Not built. Old stores could convert lazily, but a miss would read and hash 11 KB |
| Hashes stored in a tile's record | Not built. A miss would hash less, but old pages would no longer be tiles as they lie, and the tools could not predict them |
| Mapped files | Not built, as [before](capacity.md) |
| **A tile as the trie's leaf, whose record is its pages end to end** | Chosen. It reads like one long page, so every edit that works on pages works on tiles. Only making, checking and editing a leaf are new |

A tile splits and merges by the rule for pages. So depth grows by itself, and ids that crowd one prefix only make their part of the trie deeper.
A commit writes a tile's changes as a patch in its parent, as it did for pages. So recovery is unchanged, and dropping a tile from memory needs no write.

**Versions.** Trees stay immutable, though tiles change in place. Memory has one version for each place in the keys, and whoever wants a tile compares its hash. A tile also holds the edits that undo its last change, about ten bytes.
They serve reads of the final state and a rival block. Without them a rival would read up to 21,000 tiles from files that the kernel has no reason to keep.

**Old stores.** Pages that a build or a sweep wrote lie in key order, and are tiles' records as they are. So only branches are written. 20 million accounts took 1.7 s on two cores, and the store shrank from 3,268 to 3,136 MB.
A tree says whether its leaves are tiles or pages, and the same code serves both. That is how snapshots open unchanged, and how a node without room goes on.

## What it gained

All runs were on two cores of a busy 2.8 GHz Xeon, with 20 million accounts and files in memory. Equal runs differed by up to a half.

`blocks headers` reads, changes and commits distinct headers of Zipf accounts. These are milliseconds a block in three alternating runs. 0.8.0's store has its caches warm in every column.

| Headers a block | 0.8.0's store | Tiles in memory | Gain | Every tile evicted before each block |
|---|---|---|---|---|
| 4,500 | 45, 56, 47 | 30, 28, 27 | 1.7 | 85, 55, 44 |
| 21,000 | 161, 149, 138 | 93, 92, 83 | 1.6 | 201, 195, 177 |
| 150,000 | 681, 886, 848 | 453, 417, 381 | 2.0 | 944, 995, 1,020 |

Reading became 3.5 times as fast and the commit 1.4, but changing and hashing only 1.2. **With every tile evicted, the store is a fifth slower than 0.8.0's with warm caches.** A miss reads and hashes four pages in place of one.

`transfer_blocks` runs whole blocks and checks each header. These are wall µs a call.

| Case | Before | After |
|---|---|---|
| 3,300 calls, tiles alone and before the later changes below. One run each | 27.9 | 22.1 |
| 20,000 calls, the same. The second run was under a profiler | 19.1 | 15.7 |
| 20,000 calls in a migration, with [one pass](../../docs/internals/calls.md). Two alternating runs | 23.2, 21.7 | 16.7, 16.7 |

[A later rule](memory.md) replaced the share of memory that this section assumes.

So tiles alone gain about 1.25 in a block, where the spike gained 1.45 to 1.9. A whole block with evicted tiles was not timed.

Four live validators with 10 million accounts migrated to `marrow-v2` under standard traffic, and every answer was right. The peak was 2.8 GiB on a machine with memory to spare.
For 20 million that projects to 4.2 GiB, over the target of 4. A machine of 8 GiB would hold the tiles to about 2.4 GB, and so the node to 3.8.

| Other cases, one run each | 0.8.0's store | Tiles |
|---|---|---|
| Sweeping 4 million items a block: processor time, and the commit | 2,807 ms; 458 | 2,551 ms; 306 |
| 21,000 headers a block on a real disk, capped at 1,400 MiB, of which 450 for tiles. Two runs | 345 and 237 ms, with 77 MB read a block | 276 and 278 ms, with 113 MB |
| Peak memory of `blocks headers` at 21,000 | 750 MB | 3,130 MB, or 320 when evicted |

| Change | Its own gain |
|---|---|
| Prefetching to the second cache and not the first | Reads of 21,000 headers 20.5 to 18.7 ms, in alternate blocks of one process |
| Comparing leaves in batches, and passing equal children unread | 21,000 differences took 546 ms, and now 277. With pages it was 407, and is now 324 |
| Resizing a header within its tile | A migration's roots took 6.0 and 6.3 µs a call, and now 4.9 and 4.7. With pages they took 5.8 and 5.4 |
| Tiles of 8 KiB | Not taken. In memory 21,000 headers took 84 ms against 93, and evicted 239 against 201 |
| Reading a missed tile into a warm buffer, and copying it | None, and taken out: reads took 110 and 118 ms against 102 and 111 |

## The distance to the floor

A header costs about 8 core-µs here. Its hashes are about 30 blocks of SHA-256, or 1 µs on this host, and the lines of memory that any design must touch add about 0.6.
The branch records above the tiles are now the largest part, at about half. They are found through a cache, patched, summed for their checksum, and written. The spike has none of that, and that is the price of one store.
The next step would be a log of changed items for each commit, with the branches written only at checkpoints.

## What failed, and wrong guesses

- **I expected 3 µs a header,** from counting instructions. Nearly all of the rest is waiting for memory, spread over twenty functions.
- **The cleaner's test failed, at 154% of the live bytes against 140.** A tile that is written whole kills four pages at once. A patch limit of 128 bytes made it 162%. Three changes together gave 136: a limit that grows with the size of the change,
  a pace that is still counted in pages, and smaller files for the branches above tiles.
- **Making a tile anew for every change of length made a migration's roots slower than 0.8.0's.** I had put the cost at 1 µs without measuring it.
- **Sync must still name pages.** With tiles as its unit, a node that is ten blocks behind would fetch five times as much, by estimate. So both sides now read and hash the tiles of a chunk that differs, where they read only branches before. That cost was not measured.
- **Every node first took format 5 at its start,** and a test of the rolling update failed: until the raise a validator may go back to 0.8.0. Now the format follows the protocol, in both directions.
- The node first loaded its headers only while no migration was recorded. A closed one stays recorded, so a chain that had migrated would never have loaded them.

## Open

- A node that runs through the raise to protocol 6 gets tiles only at its next start. Until then each page counts as a tile, which takes more memory and was not timed in a block. [A patch](../../experiments/running-tiles) for that is unfinished.
- Evicted tiles free their memory only for other tiles, unless whole pages of the allocator empty. A lower limit therefore stops growth, and gives back less than it drops.
- A tile that a sweep has rewritten stays out of memory until a call needs it or the migration ends.
- `rehearse` does not load the tiles first, so its first blocks are those of a cold node.
