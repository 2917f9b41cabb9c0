# What the fixes of 0.6.0 cost in speed

0.5.0 (`0786f35`) and `44ed517` ran alternately, three times each, on an idle 32-core AMD EPYC virtual machine. Four validators had two cores each, with 3,000 transfers a second. Every check held in every run.

    scripts/bench upgrade --accounts 10000000 --cores 2
    scripts/bench traffic --accounts 1000000 --cores 2

| Part | Measure | 0.5.0 | With the fixes |
|---|---|---|---|
| `upgrade` | H to F | 24, 24, 24 s | 24, 24, 24 s |
| | The slowest block | 738, 779, 797 ms | 809, 753, 741 ms |
| | Finality p99 in the migration | 7.20, 7.07, 7.07 s | 7.25, 7.21, 6.88 s |
| `traffic` | A validator's processor time for a call | 55.4, 56.6, 53.2 µs | 57.7, 59.8, 58.7 µs |
| | The median block | 261, 269, 270 ms | 289, 313, 296 ms |

A call costs 6% more, and a block of payments 10% more, by the medians. Protocol 3's check of `marrow-v1`'s totals is the likely cause, but no fix was timed by itself.
The migration's time moves in steps of a 6 s block, so a smaller cost would not show. The fold was not timed this way.

## After the later fixes

`upgrade` ran again in the same way, with `f3ffbd9`. Every check held in every run.

| Measure | 0.5.0 | With the fixes |
|---|---|---|
| H to F | 30, 24, 24 s | 30, 24, 30 s |
| The slowest block | 745, 852, 796 ms | 714, 714, 799 ms |
| Finality p99 in the migration | 7.33, 7.33, 7.21 s | 7.06, 7.13, 7.21 s |
| The whole command's processor time | 425, 377, 376 s | 687, 714, 729 s |

The median migration is one block longer, but both programs gave both times, so three runs do not settle that. The last row includes `verify`, which [now compares every record](../bugs/checks/verify-shares-the-conversion.md) and is the likely cause. `traffic` was not run again.

Once more, with `d6bea2b`. Every check held again.

| Measure | 0.5.0 | With the fixes |
|---|---|---|
| H to F | 24, 24, 30 s | 24, 30, 30 s |
| The slowest block | 687, 770, 810 ms | 822, 775, 842 ms |
| Finality p99 in the migration | 7.15, 7.17, 7.15 s | 7.23, 7.13, 7.19 s |
| The whole command's processor time | 408, 393, 421 s | 662, 697, 782 s |

In these two sets, four of six migrations took the fifth block, against two of six with 0.5.0.

## The costs that its changelog listed

- In the pace's model, one silent validator slows the sweep to a sixth, until it is back or removed. **Liars can hold it to a twentieth, down from a quarter.** In a migration the first vote comes one message later.
- Protocol 3 checks the totals of `marrow-v1`, so a transfer weighs 3% more. Measured, a call takes 6% more processor time, and the migration to v2 as long as before or one block longer.
- A follower gives a payment to a second validator after three or four blocks, so that an array keeps its order.
- A leader whose home has never heard a silent validator fills its blocks with half the calls, until that one is back or removed.
- Each vote to finalize is noted a second time on disk before it leaves.
- After a recovery, a node serves clients only from the first new block.
- A follower's answer to a payment takes twice as long, and `verify` nearly four times the processor time.
- A new payment from `tx send` or Python first asks more than a third of the named nodes.
- A node refuses clients after 20 s, or 6⅔ block times, without word of the tip from a quorum or a ready upstream node.
- 8,192 clients can wait for outcomes at once, down from 16,384. Among eight validators or more, an idle node takes a smaller burst.
- A newcomer must be up for the 20 blocks before its lock height. A validator that is away blocks a change of protocol, short of `--leave-behind`.
- A node whose state was damaged also downloads the blocks that it missed. The store's cleaner copies more under large memos.
