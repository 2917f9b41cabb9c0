# Indexed branches and deltas

**Decision.** Keep each branch that payments use in memory with an index and its inner hashes, and write only its changed children, as a delta on its last whole record.
That is format 3. No root changes. [docs/storage.md](../../docs/internals/storage.md) has the format.

**The store takes a third less processor time and writes under a third of the bytes. We aimed at half the time, and missed.**

## The problem

Two thirds of a block's time went to the store, which wrote about 1,800 bytes a call for 150 changed. For each account a branch record of 1 KiB was decoded twice, copied, hashed in full and written.
[Three rounds](parallel-calls.md#wrong-guess) of tuning had each gained a tenth.

## The roofline

Core µs a call, with 20,000 calls on 10 million accounts. The floors are estimates, from 19 ns for a hashed block, 7 ns for a prefetched line of memory and 1 µs for a read from the page cache.
The last column splits the measured total by a profile.

| Stage | Floor | Now |
|---|---|---|
| Reads: one system call, one page's hash, a few lines | 1.5 | 3.7 |
| Edits: one page and about nine branches hashed | 1.4 | 5.7 |
| Commit | 0.5 | 2.4 |
| Cleaner | 0.1 | 0.6 |

## The options

Only the last was built. The bytes are estimates for the headers' branches, which took 21 MB a block.

| Option | Why or why not |
|---|---|
| One flat trie, changed in place | A spike halved a block. But older trees, proofs, the sweep and the stager all need a second way to read |
| A log of changes, with branches written in slices | A restart or a read-only open must replay some 300,000 random reads |
| A branch's patch inside its parent, as for pages | 15 MB: the parent is written again in every block, with all its patches |
| **Copies of indexed branches, and deltas in records of their own** | 8 MB. The disk still holds a plain tree, so recovery is unchanged. A branch that is not cached takes two reads |

## Result

`transfer_blocks`, [as before](parallel-calls.md#what-each-step-gained), over the later half of 60 or 16 blocks. The two builds differ only in `crates/ledger/state`. Wall / core µs a call, as medians of three runs.

| Machine | Block | Before | After |
|---|---|---|---|
| Shared, with AVX-512, at a load of 15 to 40 | 20,000 calls, 2 threads, side by side | 15.6 / 29.1 | 12.2 / 22.9 |
| | Its commit | 2.6 / 4.0 | 1.7 / 2.4 |
| | 100,000 calls, 8 threads, in turn | 5.4 / 25.2 | 4.8 / 20.4 |
| Quiet, without AVX-512, where signatures take 12 core µs | 20,000 calls, 2 threads | 16.7 / 31.8 | 14.9 / 28.4 |
| | 100,000 calls, 8 threads | 6.3 / 33.0 | 6.5 / 31.0 |

The quiet machine's runs after the change ranged from 14.2 to 19.3 and from 5.7 to 7.1, so its second row is a tie. The targets were 10 and 4.5 wall µs. By the profile, the store went from 18.6 to 12.3 core µs.
No work moved into idle time.

| Change | Its own gain, from one run or one profile |
|---|---|
| The index, inner hashes and deltas | A block took 29.3 core µs against 32.2. It writes 540 bytes a call |
| Pages in rings, per-thread buffers, values overwritten in place, narrower prefetching | The store's time fell from 1.25 to 1.0 times that of the rest of the block |
| The commit reads neighbouring branch records together, and adds up their pages in runs | With 130 adopted steps of headers it took 117 and 142 ms, against 321 and 341 before all three. That is about 0.4 ms a step, from 1.9 |
| No stored hash for a branch of two children | A sixth less memory, by arithmetic. Its time is within the noise |

The cache is larger. On 20 million accounts the store's own benchmark peaked at 879 MB, where 0.4.0 took 555. States whose branches do not fit the cache were not measured.
The stager took 1,027 ns an item against 935 in one side-by-side run, which is within that machine's noise.

## What failed

| Idea | Result |
|---|---|
| [Handing dead branches' memory to the next block](../../experiments/spare-branches) | 16.8 and 18.6 core µs, against 16.1 and 16.9 |
| Loading and hashing all branches in the pauses after a start | It saved 30 ms of processor time in each of the first ten blocks. It took 0.9 s, which a replay would wait for |

## Wrong guesses

- **That decoding and hashing whole records was the cost.** Removing both gained a tenth. As much again went to the allocator, which hands out memory that has left the processor's caches.
- **That the store had become twice as cheap.** Two builds showed 25.2 and 16.1 core µs, but the later one also had a faster engine.

## What is left

The profile is flat again. Of the store's time, system calls are a sixth and SHA-256 with its feeding a fifth. Each changed branch is still copied whole, and is looked up once to be read, once to be edited and twice in the commit.
Changing cached branches in place at the commit would remove the copy. An edit of a page of entries takes about 20 µs, of which 3.5 are its hash.
