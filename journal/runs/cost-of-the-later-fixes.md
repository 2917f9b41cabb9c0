# What the fixes of the API and the pace cost

This compares `c420f42b` (before) with `95e37b5f` (after), 96 commits later, in an upgrade to v2. H to F was the same, finality p99 was within 0.2 s, and no block overran. The validators' median processor time rose 3% with no fault, and fell 3% with two down.

**One figure is worse.** With no fault, nodes refused 133 to 4,016 of about 190,000 transactions at least once, where they had refused none. The load sent them again, and all became final. The reasons and times of the refusals were not kept, but a later run showed [one cause](../bugs/pool/first-traffic-is-queued.md).

## Method

Each commit was built with `cargo build --release --locked -p stepwise`, and sent its own load. The commits took turns, three runs each with no warm-up, on an otherwise idle virtual machine with 32 AMD EPYC cores.

```sh
taskset -c 0-15  scripts/benchmarks/migration.py none --to v2 --accounts 2000000 &
taskset -c 16-31 scripts/benchmarks/migration.py down --to v2 --accounts 2000000
```

The two networks ran side by side and shared the disk. Each had seven two-core validators, two cores for clients, a newly generated ledger, 6 s blocks, and standard traffic at 3,000 transfers a second. In `down`, two validators were killed three blocks before H, and stayed away 18 s.

A wrapper read the validators' processor time from `/proc` at each final block. The table gives the mean of the five that neither case kills.

## Every run

| Case | Commit | Run | H to F | Finality p99 | Slowest payment | Slowest block | Overruns | Core-s in H | Core-s, H − 6 to H | Refused at least once |
|---|---|---|---|---|---|---|---|---|---|---|
| `none` | Before | 1 | 6 s | 6.35 s | 7.1 s | 543 ms | 0 | 7.14 | 32.2 | 0 |
| | | 2 | 6 s | 6.39 s | 7.1 s | 549 ms | 0 | 6.23 | 31.1 | 0 |
| | | 3 | 6 s | 6.34 s | 7.1 s | 566 ms | 0 | 6.42 | 30.7 | 0 |
| | After | 1* | 6 s | 6.42 s | 7.1 s | 601 ms | 0 | 6.94 | 36.0 | 2,056 |
| | | 2 | 6 s | 6.29 s | 7.0 s | 580 ms | 0 | 6.91 | 32.0 | 133 |
| | | 3 | 6 s | 6.32 s | 7.1 s | 530 ms | 0 | 6.12 | 30.6 | 4,016 |
| `down` | Before | 1 | 6 s | 6.22 s | 7.2 s | 538 ms | 0† | 6.61 | 31.7 | 9,475 |
| | | 2 | 6 s | 6.27 s | 7.2 s | 617 ms | 0 | 6.31 | 31.9 | 1,530 |
| | | 3 | 6 s | 6.28 s | 7.3 s | 507 ms | 0 | 6.05 | 30.8 | 1,804 |
| | After | 1* | 6 s | 6.28 s | 7.1 s | 649 ms | 0 | 6.49 | 35.1 | 1,052 |
| | | 2 | 6 s | 6.34 s | 7.5 s | 562 ms | 0 | 5.85 | 30.7 | 1,112 |
| | | 3 | 6 s | 6.26 s | 7.2 s | 528 ms | 0 | 5.78 | 30.1 | 2,047 |

\* The machine's cores waited 10 s in all for their host, against under 0.6 s in the other runs.

† One by 0.6.0's count, which includes waits. One validator took 13 s to catch up here; every other return took 4 or 5 s.

Every run passed the load's checks, with nothing lost or wrong. Refusals are counted over the whole run.

The whole machine, with both networks, their set-up and their clients, used 803, 763 and 720 core-s before, and 832, 760 and 729 after. The runs lasted 102, 104 and 90 s before, and 104, 116 and 104 s after. Both figures include the wait for H, which fell at heights 11 to 14.

## What it does not cover

- **The pace over several blocks.** At this size every migration finished in H itself, in 116 steps. H to F could not have been shorter, and the p99 is that of one block.
- Larger ledgers, the fold, `churn` and `bad`, and `verify` against the offline migration.
- The API at its limits: floods, many callers, or the highest rate.
- Small differences, since there are three runs, or the cost of any one commit.

## The refusals with no fault

They are untraced. In one more run, of 200,000 accounts on a busy machine, all 15 refusals were `queued`, in the load's first 24 s. So the first suspect is a leader's more careful estimate of a block's size after its start, and not the shares of the API.
