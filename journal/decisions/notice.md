# A notice that the slowest validator can use

**The problem.** The sweep waits for the slowest validator, so H to F is short only if that one has tried and staged everything in the notice. [On 60 machines](../runs/where-the-time-goes.md) the half-speed host had staged nothing by H in a fold, and with eight cores its trial took 100 s where the median took 10.

## What took its time

| Cause | Evidence | Now |
|---|---|---|
| The notice was sized for the trial alone | The formula. With eight cores it was 100 s, since it assumed four times the speed | It covers staging too, by the kind of upgrade, and assumes three cores at most |
| Pieces were sized by their wall time | A piece waits for its last core. On a host that loses time to others, no piece ends within 80 ms, so all shrink to 5,000 items, and the cores mostly wait | Pieces are sized by processor time, and may last eight times as long |
| The shadow run went on beside the stager | It takes about 1.2 core-s a block for v2 and 2.5 for the fold. The slow host has about 3.3 left in a slot | The slowest validators leave it to the others while they are behind |

## The length

The slow host has about 0.55 cores beside its blocks. The core-seconds are those of ordinary hosts on 60 machines, and for v4 those of the engine alone, with a third added.

| Upgrade | Scan and staging, core-s | The slow host needs | Blocks advised, of 6 s |
|---|---|---|---|
| v2 | 35 and 50 | 155 s | About 36 |
| The fold | 85 and 75 | 290 s | About 52 |
| v4 | 40 and 135 | 320 s | About 63 |

A node cannot know the module before its upload, so it gives all three figures, and the tools choose by the two manifests. Only the shortest is enforced: less than the others delays F, and lapses nothing.

## Who may skip the shadow run

| Option | Verdict |
|---|---|
| Everybody, while they stage | All would skip the same blocks, and a faulty call in those would go live |
| A fixed share of the time | In a fold ordinary hosts would skip half of the blocks |
| Everybody, after some number of blocks | A rare kind of call may come at any time |
| **A validator that is still behind with its scan or its staging, if a quorum has compared more calls** | Taken. Liars can overstate their calls, but the f + 1 honest validators with the most calls are never outdone by a quorum, and their objections stop an upgrade |

Every validator still tries every item before it reports ready.

## A validator that is far behind

With eight cores, a host that had lost 60% of its time was 20 blocks behind and had not reached H. It said in each block that it was catching up, so the sweep went at the schedule's pace for good.
One that is before H and over ten blocks behind now says nothing, and counts as away. If it has staged too little, its own replay [waits for that](../bugs/budget/lost-staging.md).

## Figures

Four two-core validators on one busy machine, with 3 million accounts, standard traffic and `marrow-v2`. One ran at half speed, and one was away from H - 3 until F.

| Pieces sized by | The slow host's scan, s | An ordinary host's |
|---|---|---|
| Wall time, one run | About 33 | Not noted |
| Processor time, six runs | 15 to 21 | 6.0 to 7.7 |

The slow host's threads now use all that it has, in the one run where I counted them. One run had an overrun, of 2.2 s, whose logs I did not keep. It was no replay. H was F in all seven runs, so this size shows nothing of the notice's length or of the skipped shadow run. Those are arithmetic, until a run at full size.

**The commit after a splice** dropped the old ledger's files from the page cache, on one core. Another thread now does that. For 6 million accounts in one splice, three alternating runs took 80, 170 and 98 ms before, and 43, 49 and 66 after.
I also meant to count the commit in the cap on a splice. But the cap follows the worst time of any validator, so one slow sync would halve the pace until F.
