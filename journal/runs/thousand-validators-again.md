# A thousand validators on 0.7.0

## The question

Do 1,000 validators with 1.2 cores each keep the five promises at 1,500 transfers a second on 20 million accounts, while a tenth are killed and later a region is cut off? How long is H to F, and what does a validator cost?
One machine cannot answer that: it has neither the cores nor the distance.

**Four promises held, and the budget did not. The validators carried about 1,400 transfers a second, and H to F took 404 s against a goal of 180.**
[The performance page](figures-of-0.7.0-and-0.8.0.md#many-validators) has the figures, and [thousand-validators.md](../decisions/thousand-validators.md) the run of 0.2.0.

## What reading the code found

Neither fix was measured by itself at 1,000. The sizes are arithmetic.

| Problem | Options | Choice |
|---|---|---|
| Each validator asks all others whom they are connected to, for `may-stop`. A hash spared the 32 kB answer only if both had exactly the same connections, so any restart could cost each validator 32 MB. Every `/v1/node` also compared a million keys | Send only the missing keys, which is 8 kB while a region is away; ask a sample, which changes the verdict; one bit for each validator | The bits: 125 bytes, whatever has failed |
| Before it times a download, a returning validator needs a third of its peers to offer a state. It asked 12 at a time: 28 round trips, and a minute for each group with a silent peer | Ask all at once, which pins an old state on every validator; keep half of the needed number in flight | The second. With a quarter silent it takes five round trips in simulated time, where the old way took 38 minutes. No validator of the run was far enough behind to use it |

We left two costs. Each validator asks all others for the tip every 10 s, which is more messages than the block's shards. A request to a peer that has been cut off waits its full 60 s, even after the connection is dropped.

## The run

`scripts/benchmarks/crowd.py` first passed with 300 validators on one 32-core machine, with 100,000 accounts and 100 transfers a second. The large run used `f2d7c09` with the two fixes above,
`MIMALLOC_ALLOW_THP=0`, witnesses on the validators' own machines, and a notice of 14 blocks, in which no full trial finished. The client could reach both sides of the cut. One machine was profiled for 18 s.
Seeding took 73 s, the first block came about 16 s after the processes started, and the machines were held for 17 minutes.

| Blocks | Phase | Calls a block, of 9,900 offered | The mean validator's time |
|---|---|---|---|
| 8 to 13 | Before the proposal | 9,790 | 751 ms |
| 16 to 27 | The notice, with the trial running | 8,210 | 694 ms |
| 28 to 94 | The migration | 9,290 | 709 ms |
| 96 to 101 | The backlog drains, with no new traffic | 11,960 | 590 ms |

## Why it missed

1. **The slowest of 1,000 offers sizes a block.** The median validator used a third of its budget. In most blocks the slowest took twice as long, which is about the 75% that it plans for. It was on a different machine from block to block, so no one machine was to blame.
2. **A call took about 75 µs,** as in 0.2.0, although the machines were idle for 52% of the time. All five validators on a machine run a block at once, on ten threads and six cores.
   The tunnel that carries the packets took 0.6 of a core on the machine that we looked at. A block can run once a third of its shards have come, so the rest probably arrive while it runs.
3. **Calls go first, so a backlog holds the sweep to its floor.** Blocks took 17 steps on average. The mean validator spent 29 ms adopting those, threw away 178 ms of further steps, and staged for only 0.7 s of each slot.
   So a shortfall of 6% in calls left most of the sweep's capacity unused.
4. **The backlog fell on a part of the payments.** It reached about 45 s of traffic. In most blocks the median payment was final within 10 s, while the slowest waited for up to 162 s. The pool serves members by their shares, and not by age.

The overruns are [an open bug](../bugs/budget/many-return.md).

## Wrong guesses

- We expected trouble with the start, the 1,000 readiness reports and the vote collectors. There was none: with 250 validators cut off, every interval stayed at 6.0 s, and one took 8.0 s as they returned.
- In 0.2.0 we blamed the votes for the cost of a call. Most votes are gone now, and the cost is the same.
- We expected returning validators to download the state all together. All replayed blocks instead.

## What to try next

- Huge pages. We turned them off to save memory, and page faults took 4% of the profiled machine's time during the trial.
- A trial that gives way to other processes' blocks. Blocks held a sixth fewer calls while it ran, though we did not separate it from the warming that the notice also brings.
- A larger floor for the sweep behind a backlog. It would end the migration sooner, at the price of a longer backlog.
