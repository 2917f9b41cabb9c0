# A second tree that does not fit the page cache

**Decision.** The ledger keeps the page cache. Staged work gets what is left, from the cursor on, and only that part is kept level with every block. The rest is *cold*: it lags, and is read in order and levelled once when the cursor nears it.

## The problem

On [60 machines of 8 GiB](../runs/where-the-time-goes.md#the-fold) a fold had done 43% after 278 s, and in a second run 7% after 16 blocks. There a node had 2.9 GB of heap and 4.8 GB of cache, for two trees of 3.3 GB each.
Nearly every file was partly cached, and the machines waited for the disk for a quarter of their time. Five things added up.

- Levelling reads a staged header for each of a block's 20,000 changed accounts. The disk gives 18,000 reads in a slot.
- Staged headers were cached before the ledger's entries, which every payment of a fold reads.
- After H, a payment moves an account's entries to where they are staged already. Levelling wrote them there again, and so read the one part that was surely on the disk.
- Levelling went before the giant account, though the cursor stands until that is converted. A stager that needs a slot to level never gets there.
- A validator reports 2.5 s before the slot. One that had only just committed had levelled nothing, and held the block to 4 to 20 steps.

A restart also read both trees, 6 GB in 29 s, before its first block.

## Options

| Option | Verdict |
|---|---|
| Shrink the heap until the ledger and the staged headers fit | Not built. They take 5.4 GB, so it would only move the edge |
| Level without the old entries | A fold starts from the header, so a new balance runs every step again |
| Stage the giant before H | The same: each payment voids all its turns |
| **Cache and level only what the next chunks take** | Chosen. At worst the disk reads the second tree once, in order, which takes 26 s |
| Allow more than 256 corrections in a block | A fixed number suits either a cached ledger or a cold one |
| **Report what the stager levels in half a second, at its measured speed** | Chosen. That speed includes the disk, and more time than that is left until the block |

## Figures

`memory.py --skip-trial --notice 20`, to `marrow-v3`, with 20 million accounts and the standard traffic. Four validators have two cores each, and three of them share those with the load. One has the cap below and a disk of 125 MiB/s and 3,000 operations a second.
Its heap was 1.7 to 2.4 GiB, so a cap of 6,400 MiB leaves about the cache that the 60 machines had. Builds shared its disk. Each row is one run.

| Build | Cap, MiB | H to F | p99 | Slowest block | Read by blocks in a slot, MiB |
|---|---|---|---|---|---|
| Before | 5,888 | Ended at 18% after 90 s | | | 1 to 24, mostly about 20 |
| Cold stretches, the giant first, no rewritten entries | 5,888 | 66 s | Lost | 2.3 s | 0 to 13 |
| The same | 5,888 | 90 s | 31 s | 2.5 s | 0 to 25 |
| **And reports of what will be level, and the two changes below** | 6,400 | **54 s** | **29 s** | 1.7 s | 0 to 4 |
| Before, with the trial, and not all staged at H | 6,400 | 49 s | 18 s | 2.0 s | 0 to 9 |

**No change was timed by itself, and the last two rows differ from the others in their cap.** The last shows that the old build did not crawl at 6,400 MiB while its second tree was unfinished.
In the second and third rows most blocks after a large chunk took 3 to 22 steps. In the fourth they took 143 or more.

- **The commit after the last large chunk took 1.2 and 1.3 s.** By the code, the cold stretches' bases had held all old files, and that commit removed them when nobody had them open. Another thread now frees a removed file's blocks. The commits around F then took at most 0.4 s.
- **A leader with little time took 256 calls,** since one read that waited ended its reading ahead. It now goes on for a quarter of the budget. And it starts only if entries ahead of the cursor are on the disk, since adopted ones always are for a moment.

## Wrong guesses

- I expected the fold to hold much heap of its own. It added 0.2 to 0.7 GiB after H. On the 60 machines the heap had grown to 2.8 GB before the upload, and grew by 0.2 GB in the fold.
- I looked for one dear part of levelling. It takes about 1.2 core-s a block: a third to compare, a third to apply, and a fifth to convert.

## What stands in the way

- **The p99 is three times its limit of 10 s.** The giant takes 2 core-s, and was converted in block H + 1. But the first four blocks left 23,000 calls waiting, and the next six took only 22,000 to 26,000 each. I did not trace which payments waited longest.
  Files in memory make this benchmark's other leaders read ahead needlessly, which may add to it.
- **A validator that has staged nothing by H** needs about 75 core-s for the fold, whatever its cache does.
- Staging kept only one core of two busy on this disk. I did not trace that.
- A replay reads a cold chunk inside its block.
- `marrow-v4`, a restart and a half-speed host were not timed.
