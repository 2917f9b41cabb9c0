# The features of 0.9.0 beside 0.8.0

701b7d31 (0.8.0) and 33436323 ran in turn, three times each, on an idle 32-core AMD EPYC virtual machine without AVX-512 IFMA. Each had its own modules, data and load generator, under the newer scripts.
Four jobs ran side by side, on separate cores. Cells give the three runs in order. The host kept the machine's cores waiting for 161 core-seconds in the last run of 0.9.0, and for under 10 in each other run.

## Payments

`capacity.py --warm-blocks 6 --blocks 8` ran four two-core validators with 5 million accounts. Two such networks shared one disk.

| Release and options | Transfers carried a second | p99 of the worst measured block, s | Overruns | A voter's median block, s | Peak, GiB |
|---|---|---|---|---|---|
| 0.8.0, `--rate 7000` | 7,324; 7,052; 7,236 | 12.9; 9.1; 21.4 | 0; 0; 0 | 0.79; 0.78; 0.73 | 2.0 to 2.1 |
| 0.8.0, `--rate 12000` | 7,074; about 6,400\*; 6,987 | 66; \*; 65 | 0; \*; 0 | 0.78; 0.86; 0.81 | 2.4 |
| 0.9.0, `--rate 15000 --capacity 20000` | 15,257; 15,171; 15,423 | 8.9; 8.6; **10.7** | 0; **1**; **2** | 1.50; 1.33; 1.71 | 2.7 to 2.9 |
| 0.9.0, `--rate 30000 --capacity 40000 --envelopes` | **23,310; 27,521; about 20,500**\* | 34; 37; \* | **4**; 0; \* | 1.61; 1.49; 1.56 | 4.7 |

\* Stopped after 190 s, before its report. Its answers are unchecked, and its rate is from the median block. In the other runs every payment became final, and no check failed but the budget's.

- **The target of 15,000 single transfers held in one run of three.** All three carried the rate, but the others had blocks over the budget. The third had three failed checks of the budget.
- **The target of 30,000 in envelopes held in none.** The backlog grew in each.
- Both capacities are above what these machines are [the minimum](../../docs/operate/capacity.md) for: a median block took more than half of the 2 s budget.

## The offline tools

These are seconds for the whole command, on `standin` data with files in memory. 100,000 accounts had two cores, and 2 million had eight.
`snapshot save` and `verify` asked an idle devnet with 1 s blocks on the same cores, so `verify` replayed no payments. Every command succeeded.

| Command | 100,000: 0.8.0 | 0.9.0 | 2 million: 0.8.0 | 0.9.0 |
|---|---|---|---|---|
| `genesis generate` | 0.55; 0.54; 0.76 | 0.61; 0.62; 0.91 | 2.5; 2.5; 2.4 | 2.3; 2.6; 3.0 |
| `export` | 0.45; 0.46; 0.58 | 0.47; 0.59; 0.72 | 1.6; 1.3; 1.3 | 1.3; 1.4; 1.6 |
| `genesis import` | 0.82; 0.82; 0.59 | 0.72; 0.68; 0.87 | 2.8; 2.8; 2.7 | 2.7; 3.5; 3.6 |
| `snapshot save`, before v2 | 0.31; 0.14; 0.11 | 0.14; 0.16; 0.21 | 0.77; 0.52; 0.57 | 0.93; 0.75; 0.64 |
| `rehearse`, v2 | 7.1; 6.7; 6.3 | 5.7; 7.7; 8.0 | 15.6; 15.9; 13.9 | 10.3; 12.8; 14.4 |
| `rehearse`, the fold | 12.2; 13.7; 10.7 | 10.9; 15.1; 16.2 | 30.3; 30.4; 28.5 | 23.8; 24.9; 29.2 |
| `migrate`, v2 | 2.2; 2.6; 2.5 | 1.7; 2.0; 2.2 | 8.8; 10.1; 9.3 | 5.0; 5.7; 6.7 |
| `migrate`, the fold | 3.1; 4.3; 3.0 | 2.4; 2.9; 2.9 | 13.8; 14.9; 14.3 | 7.1; 7.1; 8.8 |
| `verify`, v2 | 3.9; 3.6; 4.1 | 2.7; 2.4; 3.5 | 12.4; 11.5; 11.4 | 7.4; 6.5; 8.2 |
| `verify`, the fold | 5.3; 6.0; 5.6 | 4.3; 4.0; 4.8 | 23.2; 25.1; 30.8 | 10.8; 11.8; 14.1 |
| From `devnet upgrade` to F, v2 | 14; 14; 14 | 14; 14; 14 | 16; 16; 15 | **33; 34; 33** |
| The same, the fold | 14; 13; 15 | 14; 13; 13 | 17; 17; 17 | **34; 34; 34** |

**On the larger devnet an upgrade takes twice as long from the command to F,** the worst gap to 0.8.0. The added time lies before H: the migration itself fell from three blocks to one for v2, and from four to two for the fold.
With 2 million accounts, `rehearse` peaked at 1.0 to 1.1 GiB, against 1.2 to 1.4. `migrate` and `verify` peaked at 450 to 600 MiB, against 400 to 490.

## Reads, the feed and state sync

A dash marks a job that the run's time limit ended. That limit also left no reads of 0.9.0 on 2 million accounts.

| Measure | 0.8.0 | 0.9.0 |
|---|---|---|
| `reads.py --accounts 100000 --seconds 2`: plain reads a second | 18,570; -; 14,985 | 16,824; 14,812; 17,421 |
| With a full proof | 2,572; -; 2,013 | 2,051; 1,967; 1,960 |
| With a compact proof | 7,685; -; - | 6,173; 6,123; 6,075 |
| With one signature | - | 9,560; 9,874; 9,216 |
| `feed.py --seconds 18 --statements`, a million accounts: thousand calls a second, the median of three passes | 360; 382; 260 | 367; 388; - |
| Thousand calls passed over by account | 2,328; 2,287; 1,593 | 2,241; 2,360; - |
| The same by owner | 208; 164; 127 | 298; 306; - |
| Longest time from a block's stamp until statements have it, s | 0.9; 0.9; 1.1 | 0.7; 0.8; - |
| `state_sync.py`, three peers 180 ms away, 100,000 accounts, s | 2.7; 1.5; 2.7 | 2.5; 2.6; 2.5 |
| The same with 5 million: 685 MiB in 0.8.0, and 655 in 0.9.0 | 4.7; 4.7; 4.6 | **5.7; 5.6; 5.8** |

**The larger state sync takes a second longer in every run.** The cause is not known. These runs did not count reads of the state, which needs a ledger larger than memory.
