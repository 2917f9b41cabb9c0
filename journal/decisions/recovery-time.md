# Getting level sooner, and within the budget

[The fault check on 60 machines](../../docs/reference/wide-area.md) found no wrong answer, but several slow recoveries. Local figures are from
[experiments/recovery](../../experiments/recovery), on a 32-core machine whose load average was 50 to 150. They are single runs, and processor times are from `perf`.

## An old disk

A home that was 83 blocks old took 139 s to get level, and an emptied one 40 s. A node replayed whenever its peers had the blocks.

| Option | Verdict |
|---|---|
| Fetch the state past a fixed count of blocks | Right for 3 GB, and hours wrong for 900 GB |
| Go by the time of the blocks replayed so far | The first 15 of those 83 took 0.55 s each, and those of the migration 1.5 s. It would have switched 20 s late |
| **Scale that time by the weights in the coming headers, and time a sample of the state** | Chosen. It costs one to four seconds, and only if the replay would take over 30 s |

A state sync used to drop the history. By choice that would be a loss: ten minutes of maintenance on each validator in turn would erase the chain's past. So the blocks
between are fetched beside the state and stored without being run. Their headers are sealed, and vouch for bodies and receipts.

The first version let any validator skip. An existing test caught what that hides: a machine that is too slow would skip again and again, and count as recovering. Now only one that has not caught up
since its start may skip. One that was paused or cut off replays in a fraction of its downtime anyway.

| A home put back by 67 blocks, across a migration of 3 million accounts | |
|---|---|
| Projected by the node after 4 blocks: replay, download | 34 s, 1 s |
| The download, with 63 blocks of history | 2.7 s |
| From its start until it signed | 6.0 s |

On 60 machines, a validator with an old disk was then level in 41 s, and an emptied one in 56 s.

The sample does not time the disk or the history's blocks. Both ways need those.

## Replaying after a cut

Fifteen validators that were cut off for 45 s passed the budget ten times. Their logs show slow spells of one to three seconds, at different blocks on different machines, in
signatures, calls and sweeps alike. Their first commit took 470 to 1,310 ms, against about 150. After a split of the same length, which leaves no blocks to fetch, nothing was slow.

We guessed at staging, at gossip that was held back, and at the host taking idle memory away. Staging logged no time in those blocks, connections are dropped after 6 s of silence, and the split
idled as long. A profile showed that **every missed block came twice**. The node fetched it, and so did consensus, which erasure-codes and stores each one again on threads that compete
with a block as equals. Half of their time was first touches of new memory.

| Option | Verdict |
|---|---|
| A lower priority for consensus | It would slow votes beside any other process, and staging and the API would have to go lower still |
| Raise consensus's floor to the tip before the replay | It then prunes blocks that may be the only copy, after a mass restore |
| **Hold repair messages back while a fetched block runs** | Chosen. They flow as soon as the replay ends or has nothing to run, and by then the floor has made most of them moot |

With 16 validators and 8 missed blocks of 20,000 calls, the threads outside the block's took 1,400 ms during the replay before, and 670 ms after. The two builds also differ in other ways.
No local run passed the budget, before or after, with 5, 16 or 60 validators, in a fold or outside one.

**It was not the whole cause.** On 60 machines with this change, validators that had been paused or cut off still passed the budget 14 times. Their first commit was now normal. What remains is nearly all in the calls, at 1.6 to 2.3 s
against 0.5, in the first block after the absence and in the fourth. Memory that the host took away while it was idle would explain the first, so we may have dropped that guess too soon. Nothing explains the fourth yet.
Warming again after an absence is the next thing to try.

Two costs remain. A replayed block adopts steps that were staged on an older state, which took about 150 ms against 30. And blocks are sized for an absent validator only by how it last compared with the leader.

## Damaged staged files

Two validators passed the budget by 147 and 91 ms. After a failure the stager waited for the next commit, so it idled for 3 and 7 s and the block swept by itself. It now starts again at once, and waits only after
a second failure. An idle stager is also woken when a draft finds nothing staged. Damage in the last moments before a block still leaves that block to sweep by itself.

## Slow disks

We expected staging's writes to delay commits on disks capped at 125 MiB/s. The logs of the 60 say otherwise.

| Median commit of about 20,000 calls | |
|---|---|
| Before the migration | 261 to 349 ms |
| Its first block, after 7.5 s of staging at full speed | 264 ms |
| Its next five | 299 to 390 ms |

That is the commit's own bytes at the cap. One piece of staging is under way at a time, so pacing it could gain a few tens of milliseconds, and was not built.
Blocks held 14,000 calls because three machines with slow processors, whose signatures took 2.5 times the median, needed 1,500 to 1,850 ms with that commit. The overruns among four capped validators were all on one machine whose signatures
were as slow.

Warming after the power loss took 27 s for 3.3 GB, which is the cap. It now reads branches and headers first, since every payment needs them and few need entries. That gains little on `standin`, where they are three quarters
of the state: on a capped loop device with 5 million accounts they were in memory after 6.1 s, and all after 7.6 s. A ledger of large entries gains more.

## A follower's silent upstream nodes

Each silent node cost a question 2 s before the next was asked, and five neighbours in the list were paused together. A poll that found nothing new did not mark them, so they were met again. Now peers are asked
in an order that puts neighbours far apart, and one that keeps a question waiting goes to the back at once. Relaying had the same fault, at 10 s a node. It now goes to the first that says that it is ready.

## Not changed

A node that began with a state sync lacks the blocks before it, so `verify` from genesis needs another node. Fetching them afterwards needs a history that can grow backwards.
