# Letting a block have both cores

## The problem

On 60 two-core validators, [single nodes passed the budget](../runs/wide-area-faults.md#the-fourth-run) under a backlog, while serving a state, and while
catching up. The pace predicts a block from earlier ones, so it cannot allow for work that comes and goes. Only the API's own threads had a lower priority.
Three kinds of work left those threads, or never were on them, and ran as a block's equals:

| Work | How much could overlap a block, from reading the code |
|---|---|
| Chunks for a sync or a snapshot | Eight at once, for as long as anyone downloads |
| A leader's checks of forwarded transactions | Every node's whole backlog, in one batch of up to 32 MiB |
| The door's checks of retries | Once there was room for one, a whole batch of up to 32 MiB |

## Options

| Option | Verdict |
|---|---|
| Lower priority for those too | Eight threads at niceness 5 outweigh a block's two. And a leader's block is charged the wall time of its checks |
| Take the block's lock for them | The sweep frees it after every step, so they would get a turn each time. The block would be late, and its reported time would not show it |
| **Wait for a gap, up to a limit, and work in small pieces** | A block holds the lock for a third of the time at most. The limit is an eighth of the budget where someone waits |
| **Do less** | A leader is sent twice what blocks take, and the door checks 1,024 at a time |
| Niceness 10 or 19 for the API, in place of 5 | No clear gain below. It would starve the API of a devnet on a busy machine |

## Measured

[experiments/contention](../../experiments/contention): four validators, 4 million accounts, about 20,000 transactions a block. One validator had two cores to itself, on a 32-core
virtual machine whose other cores had a load average of 60 to 90. That alone moves these times by half, so compare each row with its own quiet phase. Times are µs a transaction.

| Phase | Before: median, worst | After |
|---|---|---|
| Quiet, 7 blocks | 18.1, 25.0 | 10.9, 16.5 |
| Serving snapshots without a break, 7 blocks | 21.0, 36.6, with 23 saved | 12.6, 19.7, with 29 saved |
| Offered 20,000 transfers a second, 20 blocks | 17.1, 22.8, in blocks of up to 42,000 | 16.3, 27.2, in blocks of up to 66,000 |

That is one run of each. Serving raised the worst block by 46% before and 19% after, and the median by 16% in both. The overload shows nothing: the client shared
the busy cores, and the blocks differ. In a profile of the second run's overload, the block's own threads had 78% of the samples taken while they ran. The API had 12%,
signature checks 5%, and consensus, forwarding and the commit's own thread 5%. Pruning did not show among its busiest functions.

Under a flood of reads, the median was 16.8 and 15.9 at niceness 5, 13.8 and 15.6 at 10, and 12.3 and 16.7 at 19, each over 5 blocks in one process.

## Catching up

We expected the download to matter. In a profile of a replay, all threads outside the block's and the warming's had under a tenth of the samples. The first blocks were slow
because caches were cold: first touches of memory took 19% of the samples. The warming ran beside the replay, which leaves no gaps, and ended after it. Now a replay waits for it,
for two block times at most, unless the block is within one of the tip.

| After 42 s away, with the state dropped from the page cache | Slowest block of each of three replays |
|---|---|
| Warming beside the replay | 915, 951 and 665 ms |
| Warming first | 464, 445 and 429 ms |

One cause is left. An absent validator sends no pace report, so the blocks that it replays were sized without it. If it is the slowest, they can pass its budget.
