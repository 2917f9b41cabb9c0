# What a validator does between its start and its first block

**Decision.** A start writes nothing over itself that saving has made durable. The first missed block waits for the branches and headers, but for the entries only in a fold. Entries are read by key, for the next block while one runs.
The first block's wait belongs to the start, and any later wait counts in its block.

## The problem

In 0.9.0 a validator that had crashed at H took 23 s to its first replayed block, and its log said that it had read 3.4 GB. On 60 machines as this work began, the two that crashed took 21 s. The usage of one's threads showed where.

| Seconds | What it did |
|---|---|
| 12 | It wrote 1,287 MB over themselves and synced them. Opening does that to all bytes since the last checkpoint, because a failed sync can leave bytes that only the page cache has. A splice had just made a third of the staged ledger such bytes |
| 5 to 6 | It touched 1 GiB of heap, on one thread and before it read anything. These hosts take about 3.5 core-s for a gigabyte |
| 2 | It read some 200 MB from the disk. The log's 4 GB counted cached bytes too |

**The limit** after a kill is about 2.5 s: 2 s to open and connect, and one block. After a reboot a block needs some 25,000 random reads, which is 8 s at 3,000 a second, and reading 1.9 GB of headers in order takes 15 s.

## Options

| Option | Verdict |
|---|---|
| **Skip the runs that saved work has synced** | Chosen. They are still read and checked. Saving uses a new handle, which is not told of an earlier failure, so it now fails if a checkpoint's sync has |
| Skip what the page cache holds | Not built. Going over a cached gigabyte took 40 ms |
| **Touch the heap beside the reading, and 768 MiB** | Chosen. The reserve between blocks is 128 MiB, and is given up at once for a block. It used to be held while one ran, which made the heap grow |
| Wait only for the branches, and read each block by key | Built, and [taken out](../../experiments/replay-by-key). It has the best first block after a reboot, but only while the later blocks' waits of 2 to 3.5 s go uncounted |
| **Wait for all headers, and read entries by key** | Chosen. The budget goes before the first block's time |

## Figures

On 60 machines, in the upgrade to v2, one run each. The second has all the speed work of that day and another allocator, so only the opening is this work's alone.

| From the start, in seconds | Before | After |
|---|---|---|
| The two that crashed at H: open and signing | 13.1, 12.5 | 3.4, 2.2 |
| Their first block | 21.0, 20.8 | 7.1, 5.3 |
| Level | 32.7, 33.2 | 14.5, 15.5 |
| The 15 that were away: first block, least, median and most | 5.7, 9.6, 13.3 | 4.1, 6.1, 7.3 |
| Level | 12.3, 22.9, 39.0 | 8.9, 11.8, 15.1 |
| Replayed blocks over the budget | 13 of 157 | 3 of 108 |

The three that remain were all on the two that crashed, which had none before. They took 2.0 to 2.4 s.

Here, one of four validators had 7.5 GiB and a disk of 125 MiB/s and 3,000 operations a second, with 20 million accounts and no migration. These runs are a weak comparison. The machine's load was 10 to 200, the builds did not all take turns, and the absences were 18 or 30 s. All used mimalloc.

| Seconds | First block | Level | Overruns |
|---|---|---|---|
| A kill, before | 6.2, 5.0, 4.3 | 8.5, 6.4, 7.2 | 0 |
| A kill, chosen, beside the whole CI on the same cores | 8.2, 8.4, 9.6 | 13.3, 12.5, 13.3 | 1, 0, 0 |
| A reboot, before | 26.1, 25.3 | 30.3, 29.3 | 0 |
| A reboot, by key; the second half warm | 9.4, 5.0 | 26.0, 18.9 | None counted. Four waits of about 2 to 3.5 s in the second |
| A reboot, an early form of the chosen | 26.9 | 32.7 | 0 |
| A reboot, chosen, beside the CI | 22.1, 18.9 | 25.3, 22.5 | 0, 0 |

In the last of these, the load failed its check of the budget on two of the other validators, with four blocks of 2.1 to 2.3 s.
So these runs show no gain after a kill. Their blocks were slower too, and the 60 machines are the better evidence.

## What stands in the way

- **After a reboot the first block misses 10 s.** The disk allows that or the budget, and not both.
- **The goal of 4 s after a kill is missed.** The first block waits for the warming, which took 2.0 to 4.6 s. I take most of that to be the touching of the heap.
- **I could not tell whether that touching still helps.** jemalloc came afterwards, and keeps freed memory for the threads of one arena. The thread that touches it may share none with a block's. It needs alternating runs with `HEAP_BYTES` at 0, and with one arena.
- Reading for the next block has not been timed on a ledger beyond memory, or in a fold.

## Wrong guesses

- From the log I expected the 23 s to be reading. A ledger without a migration did not show them at all.
- I blamed the heap's growth on mimalloc's arenas, and one of 8 GiB grew as fast. Its map then showed 820 MiB in pages that threads kept for themselves. [heap-of-many-threads.md](heap-of-many-threads.md) has the rest.
