# The speed of 0.10.0 beside 0.9.0

0.9.0, at `a065162b`, was timed against `c1d4436a` in alternating runs on a fresh 32-core machine. [An earlier series](#the-earlier-series) timed `01a37a44`, which still had mimalloc and lacked the later work on levelling and the shadow run.
Each commit ran three times, with no warm-up, and under its newest protocol unless a row says otherwise. The machines were virtual AMD EPYCs without AVX-512 IFMA, on shared hosts.
A gain is 0.9.0's median over the new one, so **a gain under 1 is a loss.** It is bold if the new median lies outside the range of 0.9.0.

- **A replayed block with its levelling gained 1.26 for v2, 1.64 in the fold and 1.30 for v4,** with no signatures on either side. With the signatures that only 0.9.0 checks, it is 1.53, 1.81 and 1.54 by arithmetic. The aim was 1.3. Levelling alone gained 1.85 to 2.15.
- **A block with keys ahead gained only 1.13, and a plain block lost: 0.89.** The keys gain 1.25 over the same build without them.
- The shadow run gained 4.35 for v2, and about 2 before the fold.
- **A reboot to the first block took 17.2 s against 22.2, which misses the aim of 10.** After a crash that leaves the page cache, it took 1.4 s against 1.7.
- **Among four validators, memory is no better than 0.9.0's.** A live upgrade peaked at 1,968 MiB against 2,034, and a restarted validator's heap was a fifth to a third larger. The earlier series, with mimalloc, had 1,373 MiB and a heap that was a quarter smaller.
- An upgrade with no fault takes three blocks from H to F in place of one, and an export takes 2.3 times as long.
- No answer was wrong.

## Method

`P` is 6 for `a065162b`, and 7 for the others. The seed of the ledgers was new. `transfer_blocks` and `upgrade_blocks` fix the seed of their traffic, which then falls on other accounts.
So that both sides measure the same, 0.9.0 was built with two examples of `10e75478`, less what its engine lacks. Its program and libraries were unchanged. The examples allocate with mimalloc on both sides, so only the restart, the live network and the export show jemalloc.

```sh
# Only in the checkout of a065162b:
E=crates/tools/offline/examples
git show 10e75478:$E/trial_speed.rs >$E/trial_speed.rs
git show 10e75478:$E/upgrade_blocks.rs | sed -e '/STANDARD_TRANSFER,$/d;/cached_bytes/d;/usage.folds/d' \
  -e 's/ | {:6} {:6} | {:.12}/ | 0 0 | {:.12}/' >$E/upgrade_blocks.rs

cargo build --release --locked -p stepwise -p stepwise-lab -p stepwise-offline --bin stepwise \
  --example transfer_blocks --example upgrade_blocks --example trial_speed
R=$PWD/target/release; M=$PWD/runtimes/dist; cd "$(mktemp -d -p /dev/shm)"
$R/stepwise genesis generate --profile standin --accounts 20000000 --seed 7391 --out v1
$R/stepwise genesis generate --profile standin --accounts 1000000 --seed 7391 --out small
$R/examples/transfer_blocks make v1 v1/keys v1.std 20000 24 $P
$R/examples/transfer_blocks make v1 v1/keys v1.ids 20000 16 $P --envelopes 1 --payment-ids
$R/examples/transfer_blocks make small small/keys small.std 20000 16 $P

# Only with a065162b. Both sides read these, in the folder OLD:
for n in 2 3; do $R/stepwise migrate --snapshot v$((n-1)) --code $M/marrow-v$n.wasm --out v$n; done
$R/stepwise genesis generate --profile marrow --accounts 400000 --seed 7391 --out m1
$R/stepwise migrate --snapshot m1 --code $M/marrow-v2.wasm --out m2
```

A run took about two minutes. The examples had `MIMALLOC_PURGE_DELAY=-1`, and each example and the export had two cores by `taskset`. `n` is 2, 3 for the fold, or 4.

```sh
# Four of these at a time, with nothing else running. Also with --ahead, and with the other files:
$R/examples/transfer_blocks run v1 v1.std 2 --tile-mib 256

# Then these, side by side on all 32 cores:
$R/examples/upgrade_blocks $OLD/v$((n-1)) $M/marrow-v$n.wasm . --tile-mib 256 --slot-ms 600000 --protocol $P \
  --notice 6 --steps 0,0,0,0,0,0,0,0,0,0,1000000 --blocks 20
$R/examples/upgrade_blocks $OLD/m2 $M/marrow-v3.wasm . --mode fixed --steps 0 --blocks 6 --room 8 --protocol $P
$R/examples/trial_speed $OLD/v$((n-1)) $M/marrow-v$n.wasm . --seed 7391  # Also with --full
time $R/stepwise export --snapshot $OLD/small >rows
# The newer checkout's script, for both programs. Also without --reboot:
taskset -c 12-21 $NEW/scripts/benchmarks/restart.py $R/stepwise --genesis v1 --rounds 1 --seed 7391 --reboot --away 15 --after 1
taskset -c 22-31 $R/stepwise --json demo --validators 4 --cores 2 --rate 3000 --seed 7391 --accounts 4000000 --block-time 2s \
  --scratch . 2>&1 >report.json | while read -r line; do echo "$EPOCHREALTIME $line"; done
```

**The host was busy in the second pair of runs.** The machine's processors waited for the host's for 79 s in 0.9.0's run and 125 s in the other, against under 2 s in the rest. Those runs are kept.

## A block of 20,000 calls

These are µs a call, with 20 million accounts and 256 MiB of tiles, over the later half of the blocks. Rows with six figures have two from each run. Every header was checked.

| Figure | `a065162b` | `c1d4436a` | Gain |
|---|---|---|---|
| Plain, core | 30.1, 28.8, 28.9, 29.1, 30.9, 30.9 | 30.6, 29.6, 33.5, 41.6, 32.8, 35.8 | **0.89** |
| Plain, wall | 15.7, 15.4, 15.1, 15.2, 16.1, 16.1 | 16.1, 15.9, 17.8, 22.2, 17.5, 18.9 | **0.88** |
| Of the core time, signatures | 11.2, 11.2, 11.2, 11.4, 11.5, 11.5 | 11.6, 11.4, 12.4, 15.2, 12.2, 13.0 | **0.92** |
| 0.9.0's own blocks, under protocol 6, core | 29.9, 29.5, 29.0, 29.1, 31.1, 29.9 | 30.1, 30.4, 31.0, 44.0, 32.4, 36.7 | **0.94** |
| Keys ahead, against plain, core | 28.8, 30.0, 30.3, 28.8, 31.9, 31.9 | 24.5, 25.2, 25.9, 30.7, 27.3, 28.6 | **1.13** |
| Keys ahead, against plain, wall | 15.0, 15.6, 15.8, 15.0, 16.9, 17.6 | 12.8, 13.2, 13.5, 16.4, 14.4, 15.2 | **1.13** |
| Replayed without signatures, against plain, core | 30.1, 28.8, 28.9, 29.1, 30.9, 30.9 | 19.1, 18.3, 21.1, 26.4, 20.6, 22.8 | **1.42** |
| A million accounts, core | 21.3, 20.9, 21.4 | 20.9, 30.7, 22.9 | **0.93** |
| Envelopes with payment ids, core | 36.8, 38.1, 37.6 | 37.3, 38.8, 38.8 | **0.97** |

The replay's row is the block less its stage of signatures. It was not run that way. Signatures cost over twice as much here as with IFMA, where leaving them out gains less.

Keys ahead is the one change of this table that was timed by itself. The same build was 1.25, 1.18, 1.29, 1.35, 1.20 and 1.25 times as fast in core time with them as without, at the same moment.
They moved 7.0, 7.3, 7.4, 9.0, 7.8 and 8.8 core-µs a call ahead of the block, so the whole work is greater. The leader paid 1.5, 1.5, 1.6, 2.1, 1.7 and 1.9 more to find them, and they take 9.4 bytes a call.

The plain block's loss is partly noise: the stage of signatures was slower in the same runs, and the quiet first pair differs by 2 to 3%. But the new build was the slower one in every pair of both series.

## Levelling and the splice

Each block has 19,800 standard calls, on 20 million accounts with 256 MiB of tiles. Levelling includes the checkpoint after the block. After the notice come four blocks with no steps: the table has the mean of their levelling, and the median of the blocks themselves.
`upgrade_blocks` checks no signatures. The rows with signatures add them to 0.9.0 by arithmetic, at the same run's cost in `transfer_blocks`, since only 0.9.0 checks them in a replay.

| Upgrade | Core-ms | `a065162b` | `c1d4436a` | Gain |
|---|---|---|---|---|
| v2 | Levelling, the notice's six blocks together | 3,140, 3,134, 3,188 | 2,121, 2,120, 2,112 | **1.48** |
| | Levelling one block after that | 578, 772, 632 | 363, 303, 341 | **1.85** |
| | That block itself | 490, 626, 446 | 570, 491, 514 | 0.95 |
| | The block with its levelling | 1,068, 1,398, 1,078 | 933, 794, 855 | **1.26** |
| | The same, with signatures for 0.9.0 | 1,291, 1,618, 1,306 | 933, 794, 855 | **1.53** |
| | The dearest block of the splice | 1,043, 1,343, 1,067 | 687, 705, 679 | **1.55** |
| v2, protocol 6 | Levelling, the notice's six blocks together | 3,246, 3,412, 3,203 | 2,066, 2,201, 2,125 | **1.53** |
| | Levelling one block after that | 636, 786, 572 | 395, 306, 346 | **1.84** |
| | That block itself | 532, 623, 432 | 588, 487, 488 | 1.09 |
| | The block with its levelling | 1,168, 1,409, 1,004 | 983, 792, 834 | **1.40** |
| | The same, with signatures for 0.9.0 | 1,391, 1,630, 1,232 | 983, 792, 834 | **1.67** |
| | The dearest block of the splice | 995, 1,308, 1,026 | 682, 689, 810 | **1.49** |
| The fold | Levelling, the notice's six blocks together | 9,128, 13,770, 10,593 | 6,581, 6,902, 7,747 | **1.53** |
| | Levelling one block after that | 1,187, 1,228, 1,203 | 488, 587, 560 | **2.15** |
| | That block itself | 975, 934, 748 | 616, 728, 846 | **1.28** |
| | The block with its levelling | 2,162, 2,162, 1,951 | 1,104, 1,315, 1,406 | **1.64** |
| | The same, with signatures for 0.9.0 | 2,385, 2,383, 2,179 | 1,104, 1,315, 1,406 | **1.81** |
| | The dearest block of the splice | 1,422, 1,337, 1,284 | 760, 856, 920 | **1.56** |
| The fold, protocol 6 | Levelling, the notice's six blocks together | 9,645, 13,955, 10,746 | 6,682, 7,032, 7,422 | **1.53** |
| | Levelling one block after that | 1,142, 1,302, 1,082 | 653, 770, 705 | **1.62** |
| | That block itself | 904, 926, 744 | 786, 986, 830 | 1.09 |
| | The block with its levelling | 2,046, 2,228, 1,826 | 1,439, 1,756, 1,535 | **1.33** |
| | The same, with signatures for 0.9.0 | 2,269, 2,449, 2,054 | 1,439, 1,756, 1,535 | **1.48** |
| | The dearest block of the splice | 1,612, 1,323, 1,171 | 986, 968, 1,171 | **1.34** |
| v4 | Levelling, the notice's six blocks together | 5,789, 6,214, 6,229 | 2,365, 2,737, 2,762 | **2.27** |
| | Levelling one block after that | 640, 632, 629 | 326, 336, 408 | **1.89** |
| | That block itself | 558, 534, 602 | 598, 522, 662 | 0.93 |
| | The block with its levelling | 1,198, 1,166, 1,231 | 924, 858, 1,070 | **1.30** |
| | The same, with signatures for 0.9.0 | 1,421, 1,387, 1,459 | 924, 858, 1,070 | **1.54** |
| | The dearest block of the splice | 1,065, 989, 992 | 706, 761, 880 | **1.30** |

Under protocol 6 both builds printed the same header hashes for v2 and the fold, before the splice and after it. Under protocol 7 the new build's runs agreed with each other. Only the hashes' first four digits were compared.
Under protocol 7 the splice takes three blocks, where 0.9.0 took one, or two for v4. So only the rows of protocol 6 compare the same splice.
The benchmark's peak memory was 1,227 to 1,246 MB against 1,108 to 1,126 for v2, 1,294 to 1,330 against 1,322 to 1,359 for the fold, and 1,268 to 1,294 against 1,198 to 1,210 for v4.

## A restart

One validator of four had 7,680 MiB, a disk of 125 MiB/s and 20 million accounts, under 3,000 transfers a second and no upgrade. It was away for 15 s. A reboot empties its page cache, and a crash does not.
The two cases ran at once, and shared the cores of their other validators. Every answer was right, and none of its blocks overran.

| Figure | `a065162b` | `c1d4436a` | Gain |
|---|---|---|---|
| A reboot: to the first block, s | 22.2, 22.3, 22.0 | 17.2, 17.2, 17.3 | **1.29** |
| Until it is level, s | 24.1, 24.2, 24.0 | 19.5, 19.1, 18.9 | **1.26** |
| MiB read | 2,619, 2,619, 2,617 | 2,382, 2,317, 2,304 | **1.13** |
| Its slowest replayed block, ms | 587, 453, 453 | 805, 742, 664 | **0.61** |
| Heap, MiB | 1,323, 1,351, 1,337 | 1,601, 1,658, 1,587 | **0.84** |
| A crash: to the first block, s | 1.7, 1.9, 1.5 | 1.3, 1.4, 1.5 | **1.21** |
| Until it is level, s | 2.3, 2.3, 1.9 | 1.7, 1.7, 1.8 | **1.35** |
| Its slowest replayed block, ms | 665, 445, 468 | 314, 324, 323 | **1.45** |
| Heap, MiB | 1,301, 1,319, 1,329 | 1,627, 1,811, 1,776 | **0.74** |

## An upgrade under load

Four validators with 4 million accounts went to `marrow-v2` under 3,000 checked transfers a second, with 2 s blocks. They shared ten cores with the load, and had memory for every tile.
All runs of both series passed, with about 231,000 writes and 69,000 checked reads each. They matched the offline migration's root, and no block exceeded its budget.

| Figure | `a065162b` | `c1d4436a` | Gain |
|---|---|---|---|
| From H to F, s | 2.0, 2.0, 2.0 | 6.0, 6.0, 6.0 | **0.33** |
| From the upload to F, s | 47.9, 47.9, 47.8 | 51.8, 45.8, 51.9 | **0.92** |
| Median block before H, ms | 107, 127, 109 | 109, 132, 113 | 0.96 |
| The same from H to F | 173, 195, 189 | 134, 143, 142 | **1.33** |
| The same after F | 105, 115, 102 | 109, 106, 101 | 0.99 |
| Slowest block, ms | 278, 231, 205 | 173, 447, 186 | **1.24** |
| Finality p99 before H, ms | 2,230, 2,273, 2,212 | 2,214, 2,435, 2,221 | 1.00 |
| The same in the migration | 2,127, 2,088, 2,150 | 2,455, 2,405, 2,459 | **0.87** |
| The same after F | 2,277, 2,254, 2,281 | 2,199, 2,232, 2,193 | **1.04** |
| Peak memory, MiB | 2,091, 1,949, 2,034 | 1,961, 2,092, 1,968 | 1.03 |

H to F is one block before and three after, as it has been [since the first fixes](cost-of-the-first-fixes-for-0.10.0.md). No validator failed here, so the new pace had nothing to gain.

## The shadow run, a fold of large accounts, and an export

| Figure | `a065162b` | `c1d4436a` | Gain |
|---|---|---|---|
| Shadow run for v2, core-ms a block | 1,239, 1,338, 1,326 | 279, 317, 305 | **4.35** |
| The block that it repeats | 380, 397, 346 | 355, 351, 374 | 1.07 |
| Shadow run before the fold | 2,490, 3,183, 2,536 | 1,338, 1,432, 1,610 | **1.77** |
| The same after the full trial | 2,456, 3,080, 2,369 | 1,096, 1,199, 1,234 | **2.05** |
| Six blocks of a fold of `marrow` accounts, core-ms | 7,285, 7,929, 7,945 | 4,473, 4,268, 4,751 | **1.77** |
| MB that they write | 1,045, 1,045, 1,045 | 113, 113, 113 | **9.25** |
| Export of a million accounts, s | 2.07, 2.25, 2.25 | 4.53, 5.22, 5.31 | **0.43** |
| Its user time, s | 3.51, 3.94, 3.91 | 7.80, 9.25, 9.42 | **0.42** |

The shadow run had 20 million accounts and the default 2 GiB of tiles, and raised no objection. For v2 it compared all 118,800 calls. Before the fold it compared 108,623 in 0.9.0, and 108,915 now.
Both folds of `marrow` accounts ran 116,876 calls. All exports had the same checksum. The new export checks that its rows give the records back, which 0.9.0's did not.

## The earlier series

The method was the same, but `transfer_blocks` ran beside everything else, so its figures are noisier. No run waited for the host for as much as a second.

| Figure | `a065162b` | `01a37a44` | Gain |
|---|---|---|---|
| Plain, core | 34.5, 31.9, 31.7 | 37.4, 33.6, 35.9 | **0.89** |
| Plain, wall | 18.2, 16.8, 16.6 | 19.9, 17.7, 19.1 | **0.88** |
| Of the core time, signatures | 12.4, 12.0, 11.9 | 14.3, 12.4, 13.4 | **0.89** |
| Keys ahead, against plain, core | 34.5, 31.9, 31.7 | 31.4, 31.6, 32.1 | **1.01** |
| Keys ahead, against plain, wall | 18.2, 16.8, 16.6 | 16.7, 16.8, 17.1 | 1.00 |
| Replayed without signatures, against plain, core | 34.5, 31.9, 31.7 | 23.0, 21.3, 22.4 | **1.43** |
| A million accounts, core | 24.5, 23.6, 23.8 | 23.6, 24.1, 24.2 | 0.99 |
| Envelopes with payment ids, core | 56.5, 46.8, 46.4 | 42.6, 46.4, 49.6 | **1.01** |

These are µs a call. The keys moved 9.3, 8.7 and 9.2 core-µs ahead, and cost the leader 2.2, 1.9 and 2.2.

| Upgrade | Core-ms | `a065162b` | `01a37a44` | Gain |
|---|---|---|---|---|
| v2 | Levelling, the notice's six blocks together | 3,531, 3,054, 3,375 | 2,008, 1,865, 2,575 | **1.68** |
| | Levelling one block after that | 635, 637, 628 | 311, 324, 387 | **1.96** |
| | That block itself | 494, 508, 521 | 464, 480, 588 | **1.06** |
| | The block with its levelling | 1,129, 1,145, 1,149 | 775, 804, 975 | **1.42** |
| | The same, with signatures for 0.9.0 | 1,374, 1,383, 1,384 | 775, 804, 975 | **1.72** |
| | The dearest block of the splice | 923, 1,072, 1,058 | 695, 617, 717 | **1.52** |
| v2, protocol 6 | Levelling, the notice's six blocks together | 3,262, 3,298, 3,192 | 1,927, 2,039, 2,307 | **1.60** |
| | Levelling one block after that | 642, 553, 602 | 319, 329, 386 | **1.83** |
| | That block itself | 491, 468, 448 | 480, 503, 616 | **0.93** |
| | The block with its levelling | 1,133, 1,021, 1,050 | 799, 832, 1,002 | **1.26** |
| | The same, with signatures for 0.9.0 | 1,378, 1,259, 1,285 | 799, 832, 1,002 | **1.54** |
| | The dearest block of the splice | 996, 995, 1,094 | 810, 747, 768 | **1.30** |
| The fold | Levelling, the notice's six blocks together | 9,149, 9,470, 10,027 | 7,522, 7,782, 9,533 | **1.22** |
| | Levelling one block after that | 1,037, 1,133, 1,096 | 594, 613, 661 | **1.79** |
| | That block itself | 720, 786, 754 | 637, 701, 878 | **1.08** |
| | The block with its levelling | 1,757, 1,919, 1,850 | 1,231, 1,314, 1,539 | **1.41** |
| | The same, with signatures for 0.9.0 | 2,002, 2,156, 2,085 | 1,231, 1,314, 1,539 | **1.59** |
| | The dearest block of the splice | 1,377, 1,217, 1,192 | 827, 860, 826 | **1.47** |
| The fold, protocol 6 | Levelling, the notice's six blocks together | 9,343, 9,147, 10,547 | 8,274, 7,779, 8,656 | **1.13** |
| | Levelling one block after that | 1,047, 1,013, 1,025 | 792, 722, 804 | **1.29** |
| | That block itself | 713, 696, 711 | 844, 827, 974 | **0.84** |
| | The block with its levelling | 1,760, 1,709, 1,736 | 1,636, 1,549, 1,778 | **1.06** |
| | The same, with signatures for 0.9.0 | 2,005, 1,946, 1,971 | 1,636, 1,549, 1,778 | **1.20** |
| | The dearest block of the splice | 1,465, 1,344, 1,327 | 944, 894, 1,015 | **1.42** |
| v4 | Levelling, the notice's six blocks together | 5,193, 5,429, 5,704 | 2,598, 2,533, 3,199 | **2.09** |
| | Levelling one block after that | 565, 579, 588 | 360, 336, 413 | **1.61** |
| | That block itself | 508, 517, 572 | 528, 562, 635 | 0.92 |
| | The block with its levelling | 1,073, 1,096, 1,160 | 888, 898, 1,048 | **1.22** |
| | The same, with signatures for 0.9.0 | 1,318, 1,333, 1,394 | 888, 898, 1,048 | **1.48** |
| | The dearest block of the splice | 948, 912, 1,044 | 666, 618, 758 | **1.42** |

| Figure | `a065162b` | `01a37a44` | Gain |
|---|---|---|---|
| A reboot: to the first block, s | 22.0, 22.1, 22.0 | 17.5, 17.3, 17.4 | **1.26** |
| Until it is level, s | 23.9, 23.9, 23.9 | 19.3, 19.1, 19.1 | **1.25** |
| MiB read | 2,627, 2,621, 2,619 | 2,350, 2,339, 2,320 | **1.12** |
| Its slowest replayed block, ms | 467, 511, 399 | 610, 803, 667 | **0.70** |
| Heap, MiB | 1,345, 1,329, 1,333 | 983, 987, 983 | **1.36** |

| Figure | `a065162b` | `01a37a44` | Gain |
|---|---|---|---|
| From H to F, s | 2.0, 2.0, 2.0 | 6.0, 6.0, 6.0 | **0.33** |
| From the upload to F, s | 47.8, 47.9, 47.9 | 51.9, 51.8, 51.8 | **0.92** |
| Median block before H, ms | 116, 106, 108 | 103, 106, 113 | 1.02 |
| The same from H to F | 174, 171, 171 | 125, 121, 130 | **1.37** |
| The same after F | 103, 95, 100 | 93, 90, 106 | **1.08** |
| Slowest block, ms | 227, 194, 177 | 170, 164, 182 | **1.14** |
| Finality p99 before H, ms | 2,233, 2,219, 2,219 | 2,207, 2,205, 2,212 | **1.01** |
| The same in the migration | 2,080, 2,101, 2,134 | 2,427, 2,443, 2,484 | **0.86** |
| The same after F | 2,276, 2,277, 2,286 | 2,187, 2,192, 2,237 | **1.04** |
| Peak memory, MiB | 1,959, 1,961, 1,983 | 1,403, 1,373, 1,343 | **1.43** |

| Figure | `a065162b` | `01a37a44` | Gain |
|---|---|---|---|
| Shadow run for v2, core-ms a block | 1,100, 1,192, 1,169 | 297, 259, 290 | **4.03** |
| The block that it repeats | 319, 334, 333 | 348, 297, 348 | **0.96** |
| Shadow run before the fold | 2,461, 2,537, 2,705 | 1,327, 1,454, 1,685 | **1.74** |
| Export of a million accounts, s | 2.51, 2.15, 2.25 | 5.01, 4.98, 5.12 | **0.45** |
| Its user time, s | 3.88, 3.60, 3.90 | 8.72, 8.67, 9.21 | **0.45** |

## Not measured

- Any change by itself, apart from keys ahead. The difference in memory between the two series fits the change of allocator, but eleven other commits lie between them too.
- More than four validators, which is where jemalloc and declined shards are meant to gain. Crashes in a migration, which is where the new pace is.
- A real replay with levelling, a restart in an upgrade, and levelling under a short page cache or on a disk.
- A live network with 20 million accounts through an upgrade, keys ahead on one, and the fold or v4 on one.
- Payment records that lapse, which 0.9.0 does not have. A processor with IFMA.
- Commits after `c1d4436a`. One of them, `d1c737a6`, changes how `upgrade_blocks` drives the stager.
