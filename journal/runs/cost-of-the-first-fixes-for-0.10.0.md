# What the first fixes for 0.10.0 cost

0.9.0, at `a065162b`, was timed against `423f46fd` in alternating runs on an idle machine with 32 cores. Each ran three times, with no warm-up, and under its newest protocol: 6 and 7.
The machine was a virtual AMD EPYC without AVX-512 IFMA, on a shared host. Each ratio is the median after over the median before.

- **A migration of a million accounts took three blocks in place of one,** in every run.
- **Standard traffic under `marrow-v1` took 5% longer a call.** It was slower in each pair of runs, though the ranges overlap.
- The whole time of a call under `marrow-v4`, or with a payment id, stayed within the range of 0.9.0. A call under v4 weighs 13 to 18% less.
- No answer was wrong, and no block exceeded its budget.

## Method

Each commit made its own data once, in its own checkout. `P` is 6 for `a065162b`, and 7 for `423f46fd`.

```sh
cargo build --release --locked -p stepwise -p stepwise-lab -p stepwise-offline --bins --example transfer_blocks --example block_costs
R=$PWD/target/release; M=$PWD/runtimes/dist; mkdir bd; cd bd
$R/stepwise genesis generate --profile standin --accounts 1000000 --seed 1 --out v1
for n in 2 3 4; do $R/stepwise migrate --snapshot v$((n-1)) --code $M/marrow-v$n.wasm --out v$n; done
for v in v1 v4; do
  $R/examples/transfer_blocks make $v v1 $v.std 20000 12 $P
  $R/examples/transfer_blocks make $v v1 $v.ids 20000 12 $P --envelopes 1 --payment-ids
  $R/examples/block_costs $v . --standard v1 --kinds mixed,transfers,payment-ids --transfers 20000 --blocks 3
done
```

One run was this, and took 62 to 65 s:

```sh
for v in v1 v4; do for k in std ids; do
  MIMALLOC_PURGE_DELAY=-1 taskset -c 2,3 $R/examples/transfer_blocks run $v $v.$k 2
done; done
taskset -c 8-23 $R/stepwise --json demo --validators 4 --cores 2 --accounts 1000000 --rate 3000 --block-time 1s --scratch . \
  2>&1 >report.json | while read -r line; do echo "$EPOCHREALTIME $line"; done
```

## Time a call

This is a follower's whole work on two threads, in µs a call, over the later six of twelve blocks of 20,000 calls. The blocks have a fixed number of calls, so the new weights do not change their size.
With ids, each call of the standard traffic is in an envelope of its own, with a payment id.

| Case | Figure | `a065162b` | `423f46fd` | Ratio |
|---|---|---|---|---|
| v1, standard | Wall time | 11.21, 10.81, 10.84 | 11.76, 11.07, 11.38 | **1.05** |
| | Of that, running the calls | 3.37, 3.21, 3.26 | 3.66, 3.38, 3.55 | **1.09** |
| | Of that, the commit | 0.31, 0.31, 0.37 | 0.41, 0.33, 0.34 | 1.10 |
| | Processor time | 21.33, 20.69, 20.58 | 22.05, 21.03, 21.63 | **1.05** |
| v4, standard | Wall time | 15.07, 16.03, 13.91 | 14.40, 13.56, 13.95 | 0.93 |
| | Of that, running the calls | 6.05, 6.71, 5.43 | 5.48, 5.33, 5.38 | 0.89 |
| | Of that, the commit | 0.42, 0.46, 0.46 | 0.40, 0.39, 0.37 | 0.85 |
| | Processor time | 28.42, 30.13, 26.40 | 27.38, 25.73, 26.46 | 0.93 |
| v1, with ids | Wall time | 16.58, 17.30, 16.25 | 16.36, 15.53, 16.52 | 0.99 |
| | Of that, running the calls | 4.71, 4.92, 4.68 | 4.82, 4.55, 4.70 | 1.00 |
| | Of that, the commit | 1.07, 1.12, 1.10 | 1.02, 0.97, 1.13 | 0.93 |
| | Processor time | 30.36, 31.30, 29.65 | 30.23, 28.68, 30.08 | 0.99 |
| v4, with ids | Wall time | 20.15, 19.35, 18.02 | 18.76, 18.98, 16.93 | 0.97 |
| | Of that, running the calls | 7.34, 6.72, 6.32 | 6.59, 6.79, 5.78 | 0.98 |
| | Of that, the commit | 1.13, 1.24, 1.13 | 1.18, 1.11, 1.05 | 0.98 |
| | Processor time | 36.78, 34.93, 33.52 | 34.83, 34.96, 31.18 | 1.00 |

Bold medians lie above the range of 0.9.0. The runs of one build differ by up to 15% in wall time, so three runs do not settle a change of 5%, and they show no gain under v4.

## Weight a call

These are the medians of three blocks of `block_costs`, which ran once for each commit. They are not the timed blocks. Its payments with ids are transfers that share no account, and not the standard traffic.

| Case | `a065162b` | `423f46fd` | Ratio |
|---|---|---|---|
| v1, standard traffic | 86,198 | 86,198 | 1.00 |
| v1, transfers that share no account | 99,017 | 99,017 | 1.00 |
| v1, the same with ids | 232,796 | 232,796 | 1.00 |
| v4, standard traffic | 135,751 | 111,112 | 0.82 |
| v4, transfers that share no account | 140,764 | 115,290 | 0.82 |
| v4, the same with ids | 288,804 | 251,561 | 0.87 |

So by these weights a full block under v4 holds 22% more standard calls.

## An upgrade under load

Four validators went to `marrow-v2` under 3,000 checked transfers a second, with 1 s blocks. They shared 16 cores with the load. All six runs passed, and matched the offline migration's root.

| Figure | `a065162b` | `423f46fd` | Ratio |
|---|---|---|---|
| From the proposal's upload to F, s | 17.9, 18.9, 18.9 | 20.8, 20.8, 20.9 | **1.10** |
| From the start of traffic to F, s | 22.3, 24.3, 22.5 | 24.2, 24.4, 26.3 | **1.08** |
| H | 24, 23, 24 | 24, 24, 23 | |
| Blocks from H to F, with both | 1, 1, 1 | 3, 3, 3 | **3** |
| Median block, ms | 71.1, 70.9, 70.1 | 70.2, 74.7, 72.4 | **1.02** |
| The same before H | 69.6, 71.4, 69.3 | 70.0, 73.5, 72.0 | **1.03** |
| The same from H to F | 105.7, 87.4, 92.4 | 88.4, 84.3, 89.0 | 0.96 |
| The same after F | 69.8, 68.5, 74.8 | 68.7, 76.2, 67.1 | 0.98 |
| Slowest block, ms | 181, 144, 112 | 116, 104, 118 | 0.81 |
| The same from H to F | 120, 104, 112 | 116, 98, 109 | 0.97 |
| Finality p99 before H, ms | 1,240, 2,265, 1,171 | 1,177, 1,180, 2,346 | 0.95 |
| The same in the migration | 1,211, 1,023, 1,114 | 1,294, 1,237, 1,265 | **1.14** |
| The same after F | 1,159, 1,207, 1,215 | 1,166, 1,161, 1,167 | 0.97 |
| Peak memory, MiB | 1,128, 1,140, 1,172 | 1,144, 1,172, 1,124 | 1.00 |
| Writes, all final | 94,886, 101,475, 95,810 | 94,555, 95,343, 101,686 | |
| Reads checked | 28,466, 30,445, 28,745 | 28,369, 28,605, 30,507 | |
| Wrong answers; lost writes; blocks over the budget | 0 in each run | 0 in each run | |

The first row runs from the demo's line that the upgrade is authorized and uploaded to the stamp of block F. The demo prints nothing as it first proposes, which is between the starts of the first two rows.

H did not move, so the two added seconds are the two added blocks. They fit protocol 7's [bound on the bytes that a block rewrites](../decisions/bound-on-rewritten-bytes.md), which is a third of a ledger of this size. No run isolated that cause.
The p99 in the migration covers one block before and three after.

## Not measured

- Any fix by itself, or `423f46fd` under protocol 6. Nothing was profiled.
- The admission of one-call envelopes. `transfer_blocks` has no pool, and the demo was not asked for envelopes.
- The shadow run, the stager's levelling and the opening of a draft in a migration, except as parts of the demo. Its validators had spare cores, so work between blocks may not show as it would on two.
- The fold, the upgrade to v4, full blocks on a network, larger ledgers, slow or full disks, faults and links with delay.
- Commits after `423f46fd`.
