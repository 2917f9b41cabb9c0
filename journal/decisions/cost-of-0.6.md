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
