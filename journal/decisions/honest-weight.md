# One honest weight, and a capacity that operators choose (open in part)

**Problem.** Weight could not limit a block, since a unit cost from 0.13 to 1.15 ns, and pages weighed nothing. So leaders forecast time, and three rounds of fixes did not make that hold.

**Decision.** A call's work is counted (`Usage`), and one table prices the counts under every protocol. A standard transfer is 100,000 by definition. The block weight stays the one replicated number, and the capacity is that number in transfers a second.

**Still open.** The table in the product is a first guess, under which the dearest kind costs 3.2 times the standard, where 1.2 is the aim. And only honest leaders keep to it: a valid block may still hold about two and a half times the capacity (`known_issue_a_valid_block_holds_no_more_than_the_capacity`).
The rule of validity is written, with a price for reads from the disk. It passed the engine's tests, and was taken out again because the tools' tests and the seeds had not run with it. Commit `Make the honest weight the limit of a valid block in protocol 6` has it.

## The unit

| Option | Verdict |
|---|---|
| Keep a transfer at 41,000, and lower the default block weight | A raise must then convert the weight, `--cores` and `block-weight` change their meaning, and the sweep's allowance shrinks with it |
| A capacity beside the block weight | Two limits, and a motion on one can silently do nothing |
| **A transfer is 100,000** | **Taken.** Two cores' block weight of 0.8.0 is then 6,666 a second, which is a payday. No state changes at a raise |

The price is that tests with small blocks hold 100 transfers where they held 244, once validity goes by it. A block keeps the weight of four steps, so a lower capacity is stored beside it.

## The fit

`scripts/benchmarks/fit_weights.py` ran `block_costs` on two cores of a 2.8 GHz Xeon with IFMA, with tiles and the one pass: 2 million accounts in memory, and blocks of 20,000 transfers' weight. The machine's other cores were overloaded, so each figure is the fastest of five or ten blocks.
The standard took 14 to 22 µs of wall time over its ten. The µs below count signatures four times, as an estimate for a processor without IFMA. Each pair is the time for a unit against the standard's: so estimated; and as measured.

| Case | Kind | µs | Weight now | Dearness now | Fitted weight | Dearness then |
|---|---|---|---|---|---|---|
| v1 | transfers | 21.6 | 98,328 | 1.00; 1.00 | 99,099 | 1.00; 1.00 |
| v1 | mixed | 20.4 | 74,517 | 1.25; 1.16 | 108,331 | 0.86; 0.81 |
| v1 | hot | 12.4 | 42,308 | 1.34; 1.25 | 99,754 | 0.57; 0.53 |
| v1 | failing | 17.9 | 76,154 | 1.07; 0.98 | 80,112 | 1.02; 0.94 |
| v1 | missing | 13.1 | 75,150 | 0.79; 0.74 | 75,513 | 0.79; 0.74 |
| v1 | long-lived | 31.8 | 123,328 | 1.17; 1.33 | 162,900 | 0.90; 1.01 |
| v1 | opens | 19.9 | 66,087 | 1.37; 1.31 | 71,926 | 1.27; 1.22 |
| v1 holds | holds | 33.5 | 141,136 | 1.08; 1.28 | 194,816 | 0.79; 0.93 |
| v1 holds | releases | 28.6 | 139,767 | 0.93; 1.02 | 188,640 | 0.70; 0.76 |
| v1 holds | memos | 46.7 | 159,236 | 1.33; 1.61 | 236,890 | 0.90; 1.09 |
| v1 holds | big-memos | 203.7 | 622,006 | 1.49; 1.71 | 1,300,568 | 0.72; 0.82 |
| v1 holds | escapes | 660.6 | 1,376,866 | 2.18; 2.85 | 5,695,908 | 0.53; 0.69 |
| v1 holds | padded | 353.8 | 981,714 | 1.64; 2.02 | 4,057,429 | 0.40; 0.49 |
| v1 to v2 | transfers | 30.6 | 107,341 | 1.30; 1.48 | 147,977 | 0.95; 1.08 |
| v1 to v2 | mixed | 22.1 | 76,037 | 1.32; 1.45 | 115,702 | 0.88; 0.96 |
| v1 to v2 | failing | 20.0 | 85,134 | 1.07; 1.06 | 129,315 | 0.71; 0.70 |
| v1 to v2 | holds | 37.0 | 145,713 | 1.15; 1.41 | 219,545 | 0.77; 0.95 |
| v2 to v3 | transfers | 54.3 | 176,621 | 1.40; 1.88 | 387,066 | 0.64; 0.87 |
| v2 to v3 | mixed | 31.5 | 95,199 | 1.50; 1.88 | 169,983 | 0.85; 1.06 |
| v2 to v3 | holds | 46.8 | 210,011 | 1.01; 1.25 | 381,738 | 0.56; 0.69 |
| v2.1 | transfers | 21.7 | 98,401 | 1.00; 0.99 | 99,208 | 1.00; 0.99 |
| v2.1 | hot | 12.6 | 42,020 | 1.36; 1.12 | 97,009 | 0.59; 0.49 |
| v2.1 | batches | 129.8 | 608,327 | 0.97; 1.32 | 692,507 | 0.86; 1.16 |
| v2.1 | escapes | 602.4 | 1,377,005 | 1.99; 2.67 | 5,696,469 | 0.48; 0.65 |
| v3 to v4 | transfers | 36.9 | 120,902 | 1.39; 1.62 | 195,995 | 0.86; 1.01 |
| v3 to v4 | opens | 25.9 | 91,032 | 1.29; 1.40 | 139,438 | 0.85; 0.92 |
| v4.1 | transfers | 28.4 | 110,071 | 1.17; 1.32 | 139,720 | 0.93; 1.05 |
| v4.1 | hot | 13.6 | 44,817 | 1.38; 1.30 | 113,959 | 0.55; 0.51 |
| v4.1 | opens | 28.5 | 91,035 | 1.42; 1.65 | 139,468 | 0.94; 1.08 |
| v4.1 | holds | 47.9 | 197,390 | 1.10; 1.40 | 316,133 | 0.69; 0.88 |
| v4.1 | batches | 157.7 | 673,812 | 1.06; 1.46 | 938,568 | 0.77; 1.06 |
| large v1 | holds | 23.1 | 141,194 | 0.75; 0.87 | 195,278 | 0.54; 0.63 |
| large v1 | releases | 26.1 | 139,828 | 0.85; 0.97 | 189,103 | 0.63; 0.72 |
| large v2 to v3 | transfers | 171.7 | 334,814 | 2.33; 3.22 | 1,003,333 | 0.78; 1.08 |

**The fitted table is not in the product.** It was judged on the blocks that it was fitted to, and it has three faults.

- New accounts stay at 1.27. An insert costs more than a change, and has no counter of its own.
- To make up for that, the fit moves nearly all of a transfer's weight from its headers to the call and its gas. A ledger larger than the processor's caches would show that to be wrong.
- The standard traffic then weighs 108,000 a call, or 116,000 in a migration, so the default would not quite hold a payday.

Modules differed little once gas and registers had their prices, so **an upgrade needs no price of its own** for Marrow. A module whose gas is much slower was not tried. The cleaner has no counter either: its time is in each block's, and so in the prices of writes, but these short runs gave it little to do.

## What machines carry

One run of `calibrate` on that machine, with the table in the product:

| Threads | Transfers | Busy accounts | Holds | Long calls | In a migration |
|---|---|---|---|---|---|
| 2 | 15,438 | 8,748 | 11,628 | **3,799** | 8,720 |
| 8 | 36,758 | 11,681 | 25,391 | **9,165** | 26,129 |

So until gas has its price, `calibrate` fails this machine for the default capacity. Calls on one account hardly gain from cores, so 3,333 for each of eight cores also needs the dearer call of the fitted table.

## What went wrong

- The first measurements used medians and no warm-up. A first block took up to three times as long as the next, and the same transfer measured 30 and 56 µs.
- Releases were first drawn from sampled accounts, and over half failed. They now release what earlier blocks placed.
- With honest weights as the room, a leader loaded five times the entries that it could use, since loading still counts in the old unit. The rule of validity divides the room by three.

## The machine check

A running node's figure comes from its own blocks, less the time of an empty one, and travels in the advert of its protocols, where 0.8.0 ignores it. Timing full blocks at every `node ready` would take the cores of a live validator, so that needs `--calibrate`.
An idle chain gets a short trial on one thread's own clock. It fails only a machine with under half the speed, since it is rough.
