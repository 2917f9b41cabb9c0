# Who gets a node's memory

**Decision.** The page cache holds the one copy of the ledger that every reader can use, and a node reads its files into it by need. Tiles get only what would be left in an upgrade, when the ledger is there twice, so the heap need not shrink for one. Nothing is read ahead for a payment's page. [The allocator](heap-of-many-threads.md) has changed since.

## The problem

On [60 machines of 8 GiB](../runs/bad-day.md#with-tiles-one-pass-and-a-fixed-limit) a node held over 5 GiB in a migration, and blocks read the disk.
`scripts/benchmarks/memory.py` gives one of four validators 7.5 GiB and a disk of 125 MiB/s and 3,000 operations a second. It has 20 million accounts and the standard traffic.

An allocator that sampled its callers found these parts of 4,264 MiB, in the notice.

| Part | MiB | Why |
|---|---|---|
| Tiles | 2,363 | A second copy of the headers, which got two fifths of the memory whatever the files needed |
| Branches | 548 | The headers have 100. The trial reads the state before the latest, and cached the branches that the latest commit had replaced. Nothing took them out |
| Entries' pages, blocks, the pool and the links | 224 | |
| Kept by the allocator | 1,129 | The reserve of 256, freed memory, and partly used pages |

A miss can then cost far more than its page. The kernel takes a miss beside cached bytes for a scan, and reads up to 8 MB ahead. Payments now read through a handle that forbids that. Its gain was not measured alone.

## Options

| Option | Verdict |
|---|---|
| Tiles are the one copy, and the headers' files leave the page cache | Not built. By arithmetic it needs as much, since tiles are a third larger than their files. The stager, the trial and the cleaner would all have to read tiles, also of earlier versions |
| Tiles get what the files leave over now, and give way as files are staged | Built, and taken out. It ended the reads, but made blocks dearer |
| **Tiles get what twice the ledger leaves over** | Chosen. On 8 GiB that is their least share, so payments read headers from the page cache, as in 0.8.0. From about 11 GiB on, all tiles fit |
| Tiles in memory of their own, outside the allocator | Not built. It would let a small machine have all tiles between upgrades |

Files are read twice, which makes the kernel prefer them to the history and to whatever else is only written. `sendfile` to `/dev/null` does that without a copy.

## Figures

Each row is one run, and counts the blocks from H to F. These builds staged nothing before H - 1.

| Build | Peak, GiB | Heap in the migration, GiB | Read by blocks, MiB | By other threads |
|---|---|---|---|---|
| Before | 4.3 | 4.2 | 104 | 1,045 |
| Tiles give way as files are staged | 4.3 | 2.0 to 2.4 | 98 | 1,031 |
| And no huge pages | 4.1 | 1.9 to 2.2 | 0.5 | 3 |
| And earlier commits fill no cache | 3.9 | 1.4 to 2.0 | 0.1 | 2 |

The fourth shared its cores with builds, and had one block over the budget.

**The chosen rule has not run in this benchmark.** A run of the fourth build with a second tree never got its upgrade ready on an overloaded machine.

**The price is the miss.** A block of 20,000 calls on two cores took 14.9, 15.2 and 15.8 µs a call with 256 MiB of tiles. With all tiles it took 10.0 to 11.1, and 0.8.0 took 15.6 to 17.0. The files were in memory.
A miss reads, copies and hashes 3 KB to use 90 bytes. In a profile the kernel had a third of its cost, hashing a seventh, and the allocator and eviction a quarter.
To get much further, a miss must handle less: one page and the hashes beside it, which a tile's record does not hold.

## What failed, and wrong guesses

- **Dropping the tiles gained nothing at first.** The process shrank by 2.3 GiB, but its group was still charged for all of it. Nearly every huge page had one survivor, and the kernel splits such a page only slowly, taking from the page cache meanwhile.
- **So I turned huge pages off, and returned freed memory every 30 s. That was worse.** On this machine a block took as long as before. On 60 machines it took 550 to 1,100 ms against 530, and over a third of its threads' time was the kernel's, mostly for new pages.
  With 650 MiB in use, the heap grew by 10 MB a second after each return, up to 2.9 GiB. I take it that the allocator goes on into the holes that the tiles had left.
- **Reusing the buffers of evicted tiles gained nothing:** 15.2, 15.3 and 15.7 µs a call. It is in [experiments/](../../experiments/spare-branches). With prefetching it [gains 4%](calls-on-real-machines.md).
- Evicting only some tiles frees hardly a page of the allocator's. So if the ledger or another process takes their share, they all go at once.
- With a delay of -1 the allocator does not note what is freed, so it cannot return that later. The delay is now very long instead.
- I blamed the trial's and the stager's own data for the heap. Neither was among its sixteen largest parts.
