# A ready validator has compared every call

**The problem.** In 0.9.0 a validator dropped the blocks that its shadow run had no time for, and still reported ready. Under the standard traffic [all of them did](../bugs/checks/shadow-run-skipped-blocks.md).

| Option | Verdict |
|---|---|
| Make skipped blocks a caution, and no more | The wrong rule still goes live unless somebody acts |
| Compare rare kinds, and sample the common ones | A rule can be wrong for one transfer in a million. The manual promises that one call is enough |
| Share the blocks out among the validators | Each needs over a third of them, and more for those that are down. With four that saves nothing |
| Give the shadow run all the time until it has caught up | One core would work, and the full trial would leave the others idle |
| **Compare every call. Run waiting blocks side by side, beside the full trial. Report only when caught up** | Taken |

A call costs 45 to 125 µs, by the figures of [the notice](notice.md), so the standard traffic takes 0.15 to 0.4 cores. Each waiting block gets about the time of two threads in a piece, and up to eight wait at once. So the shadow run's share grows until it keeps up.

**States.** A block is repeated on its parent state, which keeps files on the disk. A node keeps 32, from the upload on. It compares older blocks, and those of the ten before a restart, on the earliest state that it has. That finds a wrong rule unless the call's records have changed, so it counts for readiness. Otherwise a rolling restart would lapse every upgrade. The verdict counts only validators that have needed none of that.

**The slowest validator** could leave the shadow run to the others, so that the sweep would not wait for it, and still counted as ready. It may now put the run off only while a quorum is ready without it, and does not report until it has caught up. That no longer rests on what the others say of their own coverage.

**What it costs.** A quorum must carry the shadow run beside the full trial, so they are ready later under load. A network whose validators cannot repeat its traffic in their idle time cannot upgrade until the traffic falls, or skips the trial. A fold under traffic on giant accounts ends in a caution, since those calls are not compared.
