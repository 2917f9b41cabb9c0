# The time that a rehearsal promises

## The problem

A default rehearsal said 180 s, and [60 unequal validators](../runs/sixty-validators.md) took 360 s. Its one figure assumed that no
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

## Headroom, and a time that does not leap

The fold that [overloaded 60 validators](../runs/wide-area-faults.md#the-fifth-run) had passed its rehearsal, and v2's time to plan with was 1,020 s in one
rehearsal and 3,618 s in the next. Both have one cause. The slow validator's sweep gets its block's room less its calls. As the calls come near
the room, that is the small difference of two noisy times, and the report gave only the quotient.

| Option | Verdict |
|---|---|
| Give no time when the calls nearly fill the block | Built and dropped. A released number would become null, and the operator still needs one |
| Average the costs over 16 blocks | Built and dropped. It smooths one slow block, but not a machine that is slower throughout |
| Fail the rehearsal | No. The code is sound, and the cure is the operators' choice of hour or machines |
| **Report the slowdown at which calls stop fitting, warn below 4, and plan beside no more traffic than leaves 4** | Chosen. The slow validator then sweeps for half its room, so the time is at most about three times the best |

We began with a margin of 3. On a quiet host that let the fold pass, at 3.3 to 3.6, while v2 had 4.3 to 4.8. The pace had also taken the
cost of signatures from the warm-up alone, so one sample weighed on every block.

These are `rehearse --threads 2` on `standin` accounts, on two cores of their own. The other 30 were busy, and the same command ran
up to twice as slowly from one minute to the next. Each cell has three runs.

| Accounts, code, transfers a second | `migration_seconds` | `planning_seconds` | `headroom` |
|---|---|---|---|
| 1 million, v2, 3,000 | 18, 24, 18 | 24, 42, 24 | 4.7, 3.7, 5.4 |
| 1 million, v3, 3,000 | 24, 30, 24 | 48, 78, 42 | 5.6, 3.2, 5.3 |
| 20 million, v2, 3,000 | 114, 120, 126 | 276, 300, 318 | 3.9, 3.7, 3.4 |
| 20 million, v3, 3,000 | 318, 312, 300 | 774, 774, 750 | 2.5, 2.8, 2.9 |
| 20 million, v2, 7,000 | 210, 180, 348 | 336, 276, 414 | 1.8, 1.9, 1.4 |
| The same, with the earlier model | 210, 246, 198 | 4,818, 5,772, 4,866 | |

The last two rows answer different questions: the new times are for 35 to 45% of that traffic. The planted `slow` conversion had a headroom of 2.8 on 1 million accounts.

To try the headroom, 4 million accounts were rehearsed once on each of three speeds. The last is about a third of the first.

| Cores | v2: seconds, headroom | v3: seconds, headroom |
|---|---|---|
| Two | 42, 2.7 | 84, 3.0 |
| One | 114, 1.9 | 150, 2.0 |
| One, shared with a busy loop | 132, 1.7 | 636, 1.1. Many blocks held 16,000 to 19,000 of 19,800 calls, beside one step |

So v3 stopped fitting about where its headroom said, and v2 did better than its 2.7, which rested on seven blocks. No live network has tried these figures.
