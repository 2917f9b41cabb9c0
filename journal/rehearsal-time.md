# The time that a rehearsal promises

## The problem

A default rehearsal said 180 s, and [60 unequal validators](sixty-validators.md) took 360 s. Its one figure assumed that no
validator is slower than the rehearsing machine. The docs called it a lower bound, but the runbook had operators plan with it and
a quarter more. It also used every core of that machine, however few the validators have.

| Option | Verdict |
|---|---|
| Multiply the time by two | Right for that run by chance. Payments go first, so the factor grows with the traffic, and it is 1 under a ceiling that binds |
| Run the blocks themselves at a slower pace | Not built. The one figure would then be wrong for like machines, where it is within 25% |
| Ask every validator for its recent block times | Not built. It needs each validator's API, traffic at the time, and a chain; a genesis folder has none |
| **Give a second pace model every measured cost doubled, and count the blocks that it would need** | Chosen. It is the node's own policy, costs no time, and also shows when the traffic does not fit |

The factor 2 is from that one run. Its slowest machines took 810 ms to execute a block against the median's 368.

## Does the model predict?

One thread stands in for a machine half as fast as two. These are 5 million `standin` accounts at 3,000 transfers a second, on a shared
machine at a load of about 70 on 32 cores, in this order:

| Threads | `migration_seconds` | `planning_seconds` |
|---|---|---|
| 2 | 60 | 126 |
| 1 | 78 | 552 |
| 2 | 36 | 78 |
| 1 | 84 | 336 |

The third row predicts its neighbours. The first is too high: it is the same command as the third, so a rehearsal needs an idle machine.
At one thread, half the speed takes 4 to 7 times as long, which no constant would show.

With the pace policy of 0.3.0, two threads gave 36 and 66 s, and one thread then took 78 s. So the model was 15% short in that one pair.
For `marrow-v3` on two threads it warned that 3 of 24 blocks would be full at 3,000 transfers a second, and 18 of 94 at 6,000.
