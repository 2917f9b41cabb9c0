# What a call weighs on a ledger beyond the page cache

**Problem.** Once a ledger had 4 GiB besides its headers, protocol 6 priced all work on cells as reads of the disk. A transfer under `marrow-v4` changes two members' positions, and each first change weighed 6.7 transfers. On 11 GB the chain carried 38% of the standard traffic, in blocks that used a tenth of their budget. The positions of 4,000 members have 340 KB.

The price had a reason. No state can tell what a node has cached, and a lying leader would choose what it has not.

## Which reads weigh the disk

| Option | Verdict |
|---|---|
| Charge the share of the ledger that cannot be cached | Right on average, but no bound on a lying leader |
| Judge each range by its own size | The cells of Marrow's size have 6 GB, since `by_owner` lists every account. So the positions would still pay |
| Assume no cache, and charge a block no more reads than a register has pages | It needs nothing of the node. But by arithmetic, 165 reads are a quarter of a 2 s block at a capacity of 666, for pages that every block has just written |
| **The smallest parts are cached, up to 256 MiB, and the node sees to that** | **Taken** |

A *part* is the entries, one register, the outcomes, the payment ids or a correction's list of writes. Small parts share their files with large ones, so the node cannot cache them by file. It reads them once a minute, which is at most 4 MB a second. That reading has a unit test, and was not run under a real cap on memory.

A cell on the disk now weighs one read, where it weighed three: the write goes to the page that was read.

## A wrong guess

With that alone, the script held, with 562 and 567 of 660 calls in a block. It allows 15% less than is offered. The new line of the status showed that calls weighed 2.4 transfers, so the backlog still grew for good.

The rest was not the disk. Each first change of a cell paid for reading and rewriting a page, and 700 cells lie in about 120 pages. So a block now pays for a cached register's pages once, and each further cell weighs an eighth of that.

| The script's traffic, 300 transfers a second at a capacity of 666 | Calls in a block, of 660 | A call weighs | Wait |
|---|---|---|---|
| 0.9.0, from the finder's run | 109 | | |
| Small parts cached | 567; 562 | 2.4 | 7.4; 7.0 s |
| And pages paid once | 670 | 1.7 | 1.1 s |

## What it costs

Calls under `marrow-v4` weigh less on small ledgers too, so they are dearer for their weight. `block_costs` ran nine blocks of each on a million accounts and two threads, on a machine whose other cores were overloaded:

| Blocks of | Module | Transfers: weight; time for it | Standard traffic: the same |
|---|---|---|---|
| 20,000 | v2 | 99,328; 1.01 | 86,359; 1.10 |
| 20,000 | v4 | 115,284; **1.20** | 111,149; 1.18 |
| 1,333 | v2 | 99,318; 2.20 | 93,132; 2.09 |
| 1,333 | v4 | 135,209; 2.39 | 134,253; 2.22 |

The time is for a unit of weight, against standard transfers in blocks of 20,000. In small blocks the fixed cost dominates, and v4 is 1.06 to 1.09 times v2. At 20,000, v4 is now at the 1.2 that the manual promises. Its gas is what is priced low, and that waits for the next fit.

## Payment ids and long lives

Their tables outgrow any cache at Marrow's rate: 3,000 ids a second are 180 GB in three days. A lookup is one random read, and deleting the record is another, so those prices stand. [The manual](../../docs/operate/capacity.md#a-ledger-beyond-the-page-cache) gives the capacity that they need, `rehearse --recorded` counts them, and the status gives the capacity for the calls that the chain really has. They no longer make a small table of entries pay, or the other way round.

## Tests set the threshold

It decides validity, so it must be replicated. A field of the genesis document, `cached_bytes`, takes no bytes when it is absent. No command sets it. The simulator's family `beyond-cache` starts below it, beyond it, and with nothing cached.
