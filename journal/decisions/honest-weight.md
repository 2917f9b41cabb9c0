# One honest weight, and a capacity that operators choose

**Problem.** Weight could not limit a block, since a unit cost from 0.13 to 1.15 ns, and pages weighed nothing. So leaders forecast time, and three rounds of fixes did not make that hold.

**Decision.** A call's work is counted (`Usage`), and one table prices the counts under every protocol. A standard transfer is 100,000 by definition. The block weight stays the one replicated number, and the capacity is that number in transfers a second.

From protocol 6 on, that weight also decides whether a block is valid. Before, a lying leader's block could hold two and a half times the capacity, and the dearest kind of call cost 3.2 times the standard for its weight.

## The unit

| Option | Verdict |
|---|---|
| Keep a transfer at 41,000, and lower the default block weight | A raise must then convert the weight, `--cores` and `block-weight` change their meaning, and the sweep's allowance shrinks with it |
| A capacity beside the block weight | Two limits, and a motion on one can silently do nothing |
| **A transfer is 100,000** | **Taken.** Two cores' block weight of 0.8.0 is then 6,666 a second, which is a payday. No state changes at a raise |

The price is that tests with small blocks hold 100 transfers where they held 244. A block keeps the weight of four steps, so a lower capacity is stored beside it.

## The fit

`scripts/benchmarks/fit_weights.py` ran `block_costs` on two cores of an EPYC with IFMA, whose other cores were overloaded: 2 million accounts, and blocks of 20,000 transfers' weight. The standard took about 13 µs of wall time.
A kind's *dearness* is its time for a unit of weight against the standard's. It is judged as measured, with signatures counted four times as an estimate for a processor without IFMA, and with no signature, as in an envelope.

| Case | Kind | Weight | Time in transfers | Dearness, at worst |
|---|---|---|---|---|
| large v1 | holds | 154,821 | 1.43 | 0.92 |
| large v1 | releases | 149,199 | 1.30 | 0.86 |
| large v1 on disk | holds | 355,678 | 2.08 | 0.58 |
| large v1 on disk | releases | 350,144 | 1.32 | 0.37 |
| large v2 to v3 | transfers | 1,278,799 | 13.32 | 1.03 |
| large v2 to v3 on disk | transfers | 1,861,642 | 20.42 | 1.09 |
| v1 | failing | 76,904 | 0.72 | 1.06 |
| v1 | hot | 64,033 | 0.60 | 1.02 |
| v1 | long-lived | 153,710 | 1.57 | 1.01 |
| v1 | missing | 73,376 | 0.69 | 1.08 |
| v1 | mixed | 87,060 | 1.00 | 1.14 |
| v1 | opens | 77,791 | 0.75 | 1.01 |
| v1 | payment-ids | 232,800 | 2.40 | 1.02 |
| v1 | transfers | 99,011 | 1.03 | 1.03 |
| v1 holds | big-memos | 2,018,086 | 12.78 | 0.63 |
| v1 holds | escapes | 5,289,289 | 46.85 | 0.88 |
| v1 holds | holds | 154,386 | 1.69 | 1.08 |
| v1 holds | memos | 224,756 | 2.47 | 1.09 |
| v1 holds | padded | 2,865,585 | 27.16 | 0.94 |
| v1 holds | releases | 148,777 | 1.49 | 0.99 |
| v1 to v2 | failing | 146,448 | 0.85 | 0.61 |
| v1 to v2 | holds | 190,180 | 1.85 | 0.96 |
| v1 to v2 | mixed | 99,662 | 1.11 | 1.11 |
| v1 to v2 | transfers | 168,903 | 1.44 | 0.84 |
| v2 to v3 | holds | 318,355 | 2.88 | 0.89 |
| v2 to v3 | transfers | 293,952 | 3.01 | 1.01 |
| v2.1 | batches | 863,611 | 6.94 | 0.80 |
| v2.1 | escapes | 5,290,626 | 58.09 | 1.09 |
| v2.1 | hot | 62,114 | 0.54 | 1.00 |
| v2.1 | transfers | 99,686 | 1.01 | 1.03 |
| v3 to v4 | opens | 145,818 | 1.28 | 0.87 |
| v3 to v4 | transfers | 229,333 | 2.08 | 0.90 |
| v4.1 | batches | 1,253,429 | 10.97 | 0.87 |
| v4.1 | holds | 319,563 | 2.81 | 0.87 |
| v4.1 | hot | 76,753 | 0.77 | 0.99 |
| v4.1 | opens | 145,842 | 1.60 | 1.08 |
| v4.1 | transfers | 162,474 | 1.69 | 1.03 |

Those are the blocks that it was fitted to, five or ten of each kind. As a check, a fit to the first five was judged on five new blocks of 24 kinds, and the dearest was 1.12. The table's last refit has had no such check.

**The standard traffic weighs 87,000 a call, where it weighed 75,000.** In such blocks it takes as long as the standard, since its busy accounts run one after another. So any weight under 83,000 would break the 1.2. A payday of 39,600 calls still fills only seven eighths of a default block.
A fold adds 97,000 for each account that a call converts. The standard traffic then weighs about 130,000 on this ledger, and by arithmetic up to 175,000 in the first block on a large one. 19,800 of those fit a default block, but not beside the quarter that the sweep may keep.

| Change | What it cured |
|---|---|
| Gas costs seven times as much, and a written byte twelve times | Long calls and memos, which cost 2 to 3 times the standard |
| A counter for new accounts | An earlier fit left them at 1.27 |
| A counter for the bytes that a fold makes | Folds of large accounts, at 3.2 |
| A counter for signatures | An envelope's later calls and scheduled calls no longer pay for one. It is only 12% of a transfer, since more would be too much with IFMA |

Modules differed little once gas and registers had their prices, so **an upgrade needs no price of its own** for Marrow. A module whose gas is much slower was not tried. The cleaner has no counter: its time is in each block's, but these short runs gave it little to do.
The table is fitted on two cores. Calls on one account hardly gain from more, so on eight they are the dearest kind by far, and only `calibrate` covers that.

## The disk

No state can tell what a node has cached. So once a ledger has over 4 GiB besides its headers, every read of that also pays a second table.

| Option | Verdict |
|---|---|
| Charge the share that cannot be cached | Right on average, but a lying leader picks what is not cached |
| Fit the prices to a measured disk | That disk would become the minimum by accident |
| Price a cloud disk of 3,000 operations | A hold would weigh 13 transfers, and the standard traffic would fill the default capacity |
| **State a minimum disk, and derive the prices** | **Taken:** 20,000 random reads or 300 MB a second at the default capacity |

The rows that say "on disk" emptied the page cache before each block. Their ledger had only 300 MB, so calls shared pages, and they check that arithmetic only weakly.

## A capacity of 50,000

A block's 64 MiB held 250,000 transfers, or 41,666 a second. Protocol 6 has 100 MiB and 400,000. The pool's 512 MiB were under three such blocks, and now grow to four. Postings have room for 800,000, and a node forwards 120,000 calls a second.

## What went wrong

- The first measurements used medians and no warm-up. A first block took up to three times as long as the next, and the same transfer measured 30 and 56 µs.
- Releases were first drawn from sampled accounts, and over half failed. They now release what earlier blocks placed.
- Each kind's fastest block was held against a standard from another minute, and the same case measured 17 and 34 µs. Each block is now held against a standard one that runs just after it.
- The standard traffic in a fold seemed twice as dear as a transfer, which doubled the price of a fold. The leader's time included calls on the giant account, which no valid block holds.
- With honest weights as the room, a leader loaded five times the entries that it could use, since loading still counts in the old unit. The rule of validity divides the room by three.

## The machine check

A running node's figure comes from its own blocks, less the time of an empty one, and travels in the advert of its protocols, where 0.8.0 ignores it. Timing full blocks at every `node ready` would take the cores of a live validator, so that needs `--calibrate`.
An idle chain gets a short trial on one thread's own clock. It fails only a machine with under half the speed, since it is rough.
