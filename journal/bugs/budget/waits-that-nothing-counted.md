# Two waits were counted nowhere, and replays left the gauge

A model that read the work on speed for 0.10.0 found all three. None was released.

| What | Cause | Fix |
|---|---|---|
| A replayed block's wait for warm caches was in no log, metric or count of overruns, though the manual said so | It was added to the block's work after that had been reported | All notes on a block are added in one place, before any report |
| Under protocol 6, a voter's search for copies of older payments was in no report | It runs before the producer has the block | It counts as `signatures_ms` |
| A validator that only replayed blocks was never gauged | Blocks that were spared their signatures were left out | They count a fifth longer |

The tests are `a_wait_and_a_check_before_a_block_count_against_its_budget` and `a_machine_that_only_replays_is_gauged_as_if_it_checked_signatures`. They cover the sums, and not the two places that take the times.

**The run on 60 machines came before this fix,** so its overruns of replayed blocks can be too few. [Its record](../../runs/bad-day-for-0.10.0.md) bounds them by the time between commits.
