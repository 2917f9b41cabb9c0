# Who gets a node's memory

**Decision.** The page cache holds the one copy of the ledger that every reader can use. A node reads its files into it by need, and tiles get only what is left. It uses no huge pages, and reads nothing ahead for a payment's page.

## The problem

On [60 machines of 8 GiB](bad-day.md#with-tiles-one-pass-and-a-fixed-limit) a node held over 5 GiB in a migration, and blocks read the disk.
`scripts/benchmarks/memory.py` gives one of four validators 7.5 GiB and a disk of 125 MiB/s and 3,000 operations a second. It has 20 million accounts and the standard traffic.

An allocator that sampled its callers found these parts of 4,264 MiB, in the notice.

| Part | MiB | Why |
|---|---|---|
| Tiles | 2,363 | A second copy of the headers, which got two fifths of the memory whatever the files needed |
| Branches | 548 | The ledger has about 200. The trial reads the state before the latest, and cached the branches that the latest commit had replaced. Nothing took them out |
| Entries' pages, blocks, the pool and the links | 224 | |
| Kept by the allocator | 1,129 | The reserve of 256, freed memory, and partly used pages |

A miss then cost far more than its page. The kernel takes a miss beside cached bytes for a scan, and reads up to 8 MB ahead, which pushes out more.

## Options

| Option | Verdict |
|---|---|
| Tiles are the one copy, and the headers' files leave the page cache | Not built. By arithmetic it needs as much, since tiles are a third larger than their files. The stager, the trial and the cleaner would all have to read tiles, also of earlier versions |
| A smaller fixed share for tiles | Not built. It is wrong for some size of ledger, and slows payments when there is room |
| **Tiles get what the files leave over** | Chosen. In a migration on a small machine, payments read tiles from the page cache, as in 0.8.0 |

Files are read twice, which makes the kernel prefer them to the history and to whatever else is only written. `sendfile` to `/dev/null` does that without a copy.

## Figures

Each row is one run. Blocks are those from H to F.

| Build | Peak, GiB | Heap in the migration, GiB | Read by blocks, MiB | By other threads |
|---|---|---|---|---|
| Before | 4.3 | 4.2 | 104 | 1,045 |
| Tiles give way | 4.3 | 2.0 to 2.4 | 98 | 1,031 |
| And no huge pages | 4.1 | 1.9 to 2.2 | 0.5 | 3 |

## What failed, and wrong guesses

- **Dropping the tiles gained nothing at first.** The process shrank by 2.3 GiB, but its group was still charged for all of it. Nearly every huge page had one survivor, and the kernel splits such a page only slowly, taking from the page cache meanwhile.
  Without huge pages, a live block of 20,000 calls took 300 to 380 ms, against 260 to 540 with them.
- Evicting only some tiles frees hardly a page of the allocator's, so they all go at once.
- With a delay of -1 the allocator does not note what is freed, so it cannot return that later. The delay is now very long instead.
- I blamed the trial and the staged work for the heap. Both were under 50 MiB.
