# A payment in a fold amends the header, and the sweep moves the entries

**Problem.** The first call on an old account stored all of it anew. A transfer between two of Marrow's accounts weighed 13, and on 11 GB a fold's blocks held 1,300 to 6,500 of 20,000 calls.

**Decision.** Under protocol 7 a write of the header alone is stored as an *amendment* inside the old header. The account stays old, and its fold gives the amendment in place of the header that it makes. In a fold, reading entries from the disk has a room of its own.

## The arithmetic

A block has room for 40,000 transfers, which is half the budget of the minimum machine and disk. On 1.6 million accounts, the standard traffic meets about 16,700 old ones in block H, and still 8,700 in the tenth. Its own weight is about 20,000.

A fold's header may depend on every entry: `marrow-v3` counts the holds, `depot` the pledges, and any step may fail and park the account. So the first call cannot do without the fold, and a validator that has nothing staged must read the entries.

| Option | A validator that has staged | One that has not, a replay, a lying leader's block | Verdict |
|---|---|---|---|
| Adopt the staged account | Spares the module's calls. Accounts share pages, so it still edits a page, and reads two | The whole move | Not built. Under a ceiling only three blocks are staged, and at 900 GB a part. The weight must be that of the third column |
| Fold between blocks | Spares the read and the module's calls | The whole move | **Built, and lost.** Its in-block time also bounds the first option's |
| **Amend the header** | One read and one fold in memory, once for each account | The same | **Taken** |
| Keep every new header from the trial, or carry it in the block | No read | A read and a fold, or trust in the leader | Not built. The first cannot lower a weight, and the second needs a new kind of block |

No design fits one room on a large ledger. The reads alone weigh 16,700 × 3 transfers at H. So in a fold, the disk's prices for entries first fill a second room as large as the calls'.
That is a real cost: **the dearest block may take the minimum processor half the budget and the minimum disk half, too.** They overlap, since validators read between blocks, and a block that finds entries of over 4 GiB has the device start on all that a thread will need before it folds any. But with no overlap at all such a block has no margin left.

## Where the old header goes

The sweep needs the old body, since `begin` feeds every step.

| Place | Verdict |
|---|---|
| A record or an entry of its own | A random write to a page, which is what we wanted to be rid of |
| Behind a header of the new layout | Every reader of entries, the counters and the stager would meet a third kind of account |
| **The new body inside the old header** | **Taken.** The account is an old unit to the cursor, the counters, the stager, proofs and the offline tools, and one function substitutes the body |

What had to know is whoever reads an old header without folding it: balances, the listing of handovers, and the offline rows, lookups and cells.

- An amendment adds nothing to the sweep's weight. So levelling copies it into the staged header, and reads no entry. For that it may be at most twice the old body and 1 KiB, or the write moves the account.
- An account that is parked lies behind the cursor, so it moves at once when a repair makes it usable. So does any in a fold that stores its cells in runs, which only one that began before protocol 6 does.
- A fold has no way back, so a return never meets an amendment.

## Measured

`upgrade_blocks` ran 19,800 standard calls a block on 400,000 `marrow` accounts, on two threads, with no sweep and no limit on weight. Figures are means of blocks H + 1 to H + 5, with the commit and the cleaner, from four runs of each in turn. The machine was overloaded, so trust the core time. A block of v2 took about 240 core-ms.

| | Core-ms in all | Wall ms in the block | Wall ms between blocks | MB written | Weight, in transfers | Peak MB |
|---|---|---|---|---|---|---|
| The whole move, as in protocol 6 | 1,972; 2,005; 1,809; 1,798 | 1,510; 1,426; 1,035; 2,088 | | 207 | 77,600 | 1,320 |
| Folding between blocks | 2,055; 1,760; 1,875; 1,828 | 1,085; 860; 1,075; 1,345 | 301 to 643 | 207 | The same | 1,320 |
| **Amending** | **974; 1,045; 1,059; 927** | 1,051; 968; 857; 927 | | **19** | **41,600** | 670 |

A voter that had folded ahead was nearly as quick. But its replay is the first row, and so its weight had to be.
With the entries out of the page cache, one run of each took 1,227 core-ms and 814 ms for amending, and 2,117 and 1,287 for the move. That disk is far faster than the minimum.

At the default capacity, with the entries priced as on the disk, blocks from H held 13,311 of the 17,898 calls that could run, then 16,303, 17,312 and 18,462 of 19,800, and then all. That is a backlog of 0.6 blocks. By arithmetic it is one to two blocks on 1.6 million accounts, which was not run.

On 4 million `standin` accounts **a block gained little:** 682, 648 and 642 core-ms against 681, 676 and 750, and a weight of 29,500 against 33,200. Their entries are small, and headers are most of the work.

## What a call costs

An old account of Marrow's weighs about 1.9 transfers, and 3 more in the disk's room. It adds about 25 µs of wall time on two threads, where a transfer without its signature takes 5 to 8. So that price is rather too low than too high.
By a profile, over a third is the page (finding, copying and hashing it), and nearly half are the module and the accounts that fill several pages. The floor is about half: one copy and one hash of 12 KB, and three entries into the module for each hold.

A call that uses an entry pays for a second fold, and a write of one for the move as before.

## Wrong guesses

- **"Without the move an account costs about one transfer."** The move was only half of the work.
- **"Keeping the folded entries for the block costs nothing."** It took 100 MB of fresh memory a block, and a lying leader could have made that 270. They are now dropped, and the peak fell from 750 to 630 MB.
- **"The copies miss the processor's cache."** Folding 32 accounts at a time and caching no page took the samples of `memmove` from 2,970 to 2,500, and changed no block's time clearly. It costs chains on protocol 6 about a tenth in a fold, since their moves read each page again: 2,183, 2,125, 1,494 and 2,015 core-ms, beside the first row above.

## What stands in the way

Traffic that meets only old accounts still weighs about five a transfer, so it needs five times its rate as capacity. In the script's small blocks more of the accounts are new to the fold, and blocks held 170 of 220 calls for the first 60.
A lower weight needs a header that is known without the entries, on a node that has cached nothing. That means headers which are converted in the state before H, or a fold that declares that its header needs no entry.
