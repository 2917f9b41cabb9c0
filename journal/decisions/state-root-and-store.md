# State root and store

**Decision.** The root is a path-compressed binary Merkle trie with fat leaves. It is stored as copy-on-write
records in our own append-only files, with no key-value database. [docs/storage.md](../../docs/internals/storage.md) has
the format and the current figures.

## The problem

- A live migration must end at the root of a one-shot offline one, so the root may depend on content only.
- One block updates about 36,000 headers, sweeps up to millions of items, and syncs, inside a 2 s budget that
  it shares with signatures and logic.
- Unfinalized blocks need forks that can be thrown away. Readers and state sync need old versions.
- The state grows to 900 GB. Memory and the time to open must not grow with it, and a sweep must not double the disk.

All times below come from shared machines, one run each. Trust the byte counts, and treat times within a
factor of two as a tie.

## First round: which root, on which database

[experiments/storage](../../experiments/storage), on 14.9 million items (1.09 GB) and 2 cores. A block has
uniform transfers and 250,000 swept items. A star marks a sweep that was cut off before its end.

| Design | Block, median / worst | MB written a block | Peak disk GB | Sweep alone, million items/s on 2 / 8 cores |
|---|---|---|---|---|
| Trie, 4 KB pages in RocksDB* | 1.14 / 2.09 s | 523 | 3.6 | 1.28 / 2.68 |
| The same in fjall* | 1.77 / 2.78 s | 644 | 3.5 | 0.82 / 1.53 |
| The same in LMDB* | 1.64 / 2.98 s | 1,758 | 2.5 | 1.23 / 1.94 |
| The same in redb* | 2.96 / 3.90 s | 237 | 2.1 | 0.74 / 0.95 |
| One record an item, 1 KB buckets | 1.08 / 2.32 s | 118 | 2.9 | 0.69 / 1.08 |
| One record an item, LtHash | 0.82 / 1.52 s | 101 | 2.7 | 0.55 / 1.11 |
| NOMT* | 5.53 / 5.92 s | 365 | 4.3 | |
| Headers apart, all in RocksDB | 0.75 / 1.50 s | 196 | 3.0 | |
| Headers in RocksDB, entries in files | 0.47 / 1.09 s | 140 | 2.6 | |
| 4 KB pages in files, patches in RocksDB | 0.40 / 0.92 s | 50 | 1.9 | 2.63 / 8.23 |

- LtHash gives no proofs. jmt and NOMT order by key hash, so they cannot sweep one account's entries in order.
  QMDB's root covers a log of operations, so it could never equal an offline build.
- Headers got a range of their own with 1 KB pages. With shared 16 KB pages, 2.6 MB of changed headers became
  over 1,000 MB of writes.
- SHA-256 ran at 1.5 to 1.8 GB/s on pages of every size. BLAKE3 ran at 0.6 to 0.9 GB/s on small pages.
- On 8 cores, every database's single-threaded commit was most of a trie's block.

That round recommended RocksDB for headers and files for entries. It had not built forks, deletes, merges,
cleaning or recovery. Its trie lived in memory, which projected to between 0.5 and 23 GB and minutes to open at 900 GB.

## Second round: files only

Paging the trie needs stored branch records. Once a branch holds the location of each child, a database
has nothing left to look up. Copy-on-write records also give forks, old versions and an open without a
scan, each of which a database would need built on top of it. The price is a cleaner of our own.

[experiments/store-backends](../../experiments/store-backends) runs the store's benchmark on two databases. It
favours them: they store the pages alone, with no branches, splits or forks, and get a 1 s pause after each
block to compact. Ours ran the whole trie without pauses. Each had 5 million accounts (0.86 GB) and 2 pinned
cores, all at the same time, under a load average near 100.

| | Our files | RocksDB | fjall |
|---|---|---|---|
| Traffic: MB written a block, before / after the sweep | 79 / 91 | 74 / 119 | 83 / 149 |
| Traffic: processor ms a block, before / after | 869 / 952 | 735 / 933 | 879 / 1,138 |
| Traffic: median block, before / after | 0.96 / 0.87 s | 0.78 / 0.71 s | 0.84 / 0.68 s |
| Sweep of 800,000 items: MB written a block | 145 | 435 | 533 |
| Sweep: processor ms a block | 1,585 | 2,097 | 2,923 |
| Sweep: block, median / worst | 2.12 / 4.26 s | 1.32 / 1.75 s | 1.34 / 1.98 s |
| Peak disk | 1.67 GB | 2.43 GB | 2.21 GB |
| Peak memory | 473 MB | 825 MB | 624 MB |

Files are no faster at plain traffic. Their block times are higher, in part because the cleaner runs inside
the block, while compaction runs after it. They win in the sweep, which is the product's purpose: a third of
the bytes, and half to three quarters of the processor time, with the trie included. They also need no C++
toolchain (RocksDB took 8 minutes to build here), and the simulation runs the same code on a disk in memory.

## Choices inside the store

| Choice | Alternative | Why |
|---|---|---|
| A record holds the branches of one size class (factors of 16 in bytes) | Cut every four key bits | Leaves lie at uneven depths, so cutting by depth would leave the lowest and most numerous records nearly empty. Not measured |
| A branch's hash covers its children's prefixes and totals | Hashes alone | An outline can be checked without its items, and absence can be proven. It still takes two SHA-256 blocks for headers |
| A CRC-32 seeded by the hash checks a branch record | Hash its 15 inner nodes again | No Merkle hash covers locations, so a checksum was needed anyway |
| A commit finds dead records by comparing two trees | Each edit lists what it replaced | No edit can miscount, and any fork can be committed at any time. It is about a third of a commit |
| Every link holds its commit's open files | Epochs that delay removal | A sibling of a committed fork shares nodes with a commit that is not its ancestor, which epochs miss |
| The cleaner walks in key order | Scan a segment and look up each record | Copies land in key order, and one walk serves any number of segments. Not measured |
| The manifest is renamed into place | Two alternating slots | A bad checksum then always means damage. With slots, a damaged newest one looks like a torn write, and falling back would lose a finalized block |
| State sync goes top-down from the root | Each chunk carries its path | Skipping equal subtrees gives resuming, a newer target and reuse of an old disk in one rule |

### How much waste to tolerate

Both settings, on 5 million accounts. The 35% run had a somewhat quieter machine, so compare the bytes.

| Dead bytes tolerated | MB written a block: traffic / sweep / traffic | Disk over live, median | Peak disk |
|---|---|---|---|
| **15%** | 79 / 145 / 91 | 1.47 to 1.57 | 1.67 GB |
| 35% | 61 / 133 / 67 | 1.65 to 1.73 | 1.90 GB |

At 15%, 20 million accounts peak at 5.7 GB, which leaves room for history on an 8 GiB disk. So we pay the
extra writes.

## Wrong guesses

- **The cost of a block.** Counting hashes and reads predicted about half the measured time. Hashing is 12% of
  the profile. The rest is flat, and appears to be mostly cache misses on small records.
- **One reference count for all links.** Every decoded child cloned the same `Arc`, so threads fought over one
  cache line. Each large branch that is read now gets a handle of its own.
- **Planning a commit on one thread.** It took 20 to 240 ms a block. It now lists subtrees in parallel, and the
  files are still the same for any number of threads.
- **That a 15% threshold means 15% waste.** A segment is freed only after the cleaner's whole round, so the waste
  is the threshold plus a round's traffic. That is 35% at 20 million accounts and 80% at 1 million.
- **That removing a file is free.** Removing 2 GiB took 0.3 s. Large files are now closed on another thread.

## Planted bugs

Each was put into the store, and `cargo test --release -p stepwise-state` caught it.

| Bug | A test that failed |
|---|---|
| Segments are not synced | `power_loss_at_every_write_keeps_every_acknowledged_commit` |
| The folder is not synced for a new segment | The same |
| Opening does not sync the folder | `what_a_restart_has_shown_survives_a_later_power_loss` |
| Pages are not checked on reading | `a_flipped_byte_is_a_fault_and_never_a_wrong_answer` |
| Nine or more small pages do not merge | `any_edits_commits_and_restarts_give_the_root_of_a_fresh_build` |
| A rewrite keeps a part that crosses its limit | The same |
| Dead single-item pages are not counted | The same |
| An outline's hash is not checked | `false_chunks_are_refused_and_change_nothing` |
| A proof's branches are not checked | `a_proof_shows_the_truth_or_is_refused` |
| An unchanged range keeps old files open | `only_a_held_tree_keeps_removed_files_open` |

## Since then

The figures above are format 1's. [patches.md](patches.md) has format 2, which took the same benchmark from 79, 145 and 91 MB
a block to 22, 94 and 21, and its peak disk from 1.67 to 1.30 GB. A database could hold patches too: the first round's best
design did. It would still compact every swept page, which is where it lost.
