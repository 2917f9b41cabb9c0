# The shadow run compares every call, or says what it has left out

**The problem.** In 0.9.0 a validator dropped the blocks that its shadow run had no time for, and still reported ready. Under the standard traffic [all of them did](../bugs/checks/shadow-run-skipped-blocks.md).

| Option | Verdict |
|---|---|
| Make skipped blocks a caution, and no more | The wrong rule still goes live unless somebody acts |
| Always compare rare kinds, and sample the common ones | A rule can be wrong for one transfer in a million, and most validators have the time to find it |
| Share the blocks out among the validators | Each needs over a third of them, and more for those that are down. With four that saves nothing |
| Give the shadow run all the time until it has caught up | One core would work, and the full trial would leave the others idle |
| Compare every call, and report only when caught up | Built first, and it failed. See the figures |
| **The same, but a block that has waited long has only 256 calls of each kind compared at once. The rest follow in idle time, and the verdict is a caution until they have** | Taken |

A call costs 45 to 125 µs, by the figures of [the notice](notice.md), so the standard traffic takes 0.15 to 0.4 cores. It has [since become cheaper](cheap-shadow.md). Each waiting block gets about the time of two threads in a piece, and up to eight wait at once. So the shadow run's share grows as it falls behind.

**Figures.** Four validators on two cores each, 3 million items, 3,000 calls a second, blocks of 6 s, the sound `marrow-v3`, and the advised notice of 8 blocks. The host was very busy with other work, and each is one run.

| Build | All ready after | Calls compared 12 s later, by each | Verdict |
|---|---|---|---|
| 0.9.0 | 12 s | 18,000 to 25,000 | Go |
| Every call, or not ready | 18 s | 38,000 to 49,000 | No-go: three had fallen four blocks behind, and objected |
| Taken | 19 s | 45,000 to 55,000 | Caution, with at least 14,421 calls uncompared |

I had taken the costs above for granted. On those cores the fold's shadow run did about half of the traffic.

**States.** A block is repeated on its parent state, which keeps files on the disk. A node keeps 32, from the upload on. It compares older blocks, and those of the ten before a restart, on the earliest state that it has. That finds a wrong rule unless the call's records have changed, so it counts for readiness. Otherwise a rolling restart would lapse every upgrade. The verdict counts only validators that have needed none of that.

**The slowest validator** could leave the shadow run to the others, so that the sweep would not wait for it, and still counted as ready. It may now put the run off only while a quorum is ready without it, and does not report until it has caught up. That no longer rests on what the others say of their own coverage.

**What it costs.** A quorum must carry the shadow run beside the full trial, so they are ready later under load. Where validators cannot repeat the traffic in their idle time, one wrong call of a common kind can still go live, under a caution. A fold under traffic on giant accounts ends in a caution, since those calls are not compared.
