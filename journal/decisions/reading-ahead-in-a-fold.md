# Reading for a fold's payments between blocks

**The problem.** A payment on an old account moves its entries, so on a ledger that exceeds memory it needs the disk. In 0.8.0 the leader read them inside its block, ran out of time, and dropped most of what it had read.
Blocks held a few hundred to a few thousand of 19,800 calls for minutes, and the status said that nobody limited the pace.

**What was built.** While a leader waits for its slot, it reads the entries for the calls that it would offer, and its block takes only those. It sends the starts of their keys to the other validators, who read the same. These reads go after a block's and before the stager's.
It is on only in a fold, and only if a sample of the entries misses the cache, or another leader has read ahead.

| Option | Verdict |
|---|---|
| Only the leader reads ahead | Calls are forwarded to the leader alone, so every voter would still read inside the block. Not built |
| A block lists the accounts for the next one | It needs a protocol, and delays each such payment by a block. Not built |
| The node that accepts a call tells all others | The messages grow with the square of the validators. Not built |
| Keep the pages on the heap | It takes the same memory from the kernel's cache. Pages are read twice instead, which makes that cache keep them. Not timed alone |

## Figures

330,000 `marrow` accounts, which is 2.3 GB. Three of four validators run, each on two cores, with 131 MB/s, 3,000 reads a second and a cap on memory, of which it takes 1.7 GB itself. Standard traffic, one run each, on a very busy machine. No run lost a payment or gave a wrong answer.

| Build | Cap, GiB | H to F | p99 | Slowest payment | Slowest block |
|---|---|---|---|---|---|
| 0.8.0 | 2 | 228 s | 132 s | 143 s | 2.0 s |
| 0.8.0 | 2.5 | 159 s | 169 s | 191 s | 1.7 s |
| Reading ahead | 2 | Stopped, with 3,500 calls a block | | | 2.6 s |
| With exact reads, before the stager's | 2.5 | 50 s | 20.5 s | 28 s | 3.3 s |
| **And after a block's own, with tiles: today's** | 2.5 | **46 s** | **14.5 s** | 23 s | **5.6 s** |
| And levelling from the first stretch, with exact reads for every lookup. Not merged | 2.5 | 58 s | 21.8 s | 36 s | 2.5 s |

The new builds also have the new pace and pool, so the gain is not this change's alone. The ledger is only about three times the cache, and the sweep soon ends, which flatters every row.

**Roofline.** Every run read 0.5 to 0.8 GB in a slot, so the disk's bytes were the limit, and the stager took most. On a large ledger a slot has about 16,600 old accounts, and the disk 18,000 reads. Standard traffic would only just fit. That was not run.

## Wrong guesses

- **"A read that does not wait asks for its own bytes."** Once it misses two neighbours, the kernel reads ahead. Random reads of 41 MB took 244 MB from the device, and 44 MB if `posix_fadvise` came first.
- **"With payments' reads gone, a block is off the disk."** See below.

## Adoption read the disk

The slow blocks above spent their time in the sweep, 1.6 to 5.1 s of a budget of 2 s, and not in calls. **That was worse than 0.8.0,** which starved payments but nearly kept its budget. These runs adopted in one splice, at the block. The likely cause is that payments' reads keep the stager from bringing its stretches level. The block then does that itself, one cold read after another.

Two cures are in. Levelling no longer gives way to those reads. And a report ends at the stretch in which the block would have corrected 256 units, which it finds by comparing trees.
Counting only wholly level stretches was dropped unbuilt: the stager sees only committed states, so the cursor would stand whenever finality lags.

`a_chunk_that_keeps_to_the_report_leaves_levelling_to_the_time_between_blocks` counts the bytes read. **The runs above were not repeated.** A splice still reads the pages at each stretch's edges, which only [its cap](convert-once.md#an-exact-reach) bounds.

Followers and replaying validators hear of no calls beforehand, and still read inside the block.

## Warming

A node read any state of up to 6 GiB into the cache, whatever its memory, at its start and again before H. Above, under a cap of 2 GiB, that took 19 and 17 s, and blocks held 1,300 to 12,000 calls meanwhile.
It now reads branches and headers as far as the available memory goes, and entries only if all fit: 1.2 and 0.1 s. That is the likely cause of [K99](../bugs/checks/k99-seen-once.md), whose stall was never reproduced.
