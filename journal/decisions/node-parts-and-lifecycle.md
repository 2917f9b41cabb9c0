# The node's state gets owners

## The problem

A model's review of 0.6.0's design counted 34 files with `impl Node`, and a `Condition` of 27 public fields that 93 lines locked. At 0.4.0 those were 22, 17 and 45.
Whether a node served followed from seven of the fields and from a check in the code for recoveries. Any task could change any of them, and no test could reach the rules without a cluster.

## The choice

| State | Owner |
|---|---|
| Whether the node may serve | `lifecycle`, a pure state machine. `Life` holds it and the served state under one lock |
| What consensus reports | `Voting` |
| The time spent on blocks | `WorkLog` |
| Which peers keep up, the end of warming, a disputed result, a damaged node's history | The one task that uses each |
| How many failed runs cost what | `lifecycle::FailedRuns`. It was a constant in `cli` and literals in `node` |

Each task is a struct with the handles that it uses. `wiring/parts.rs` builds them in order, so a part cannot hold one that holds it. `Node`'s only field is private to its file, so no other file can add a method that reaches the parts.

| Option | Why not |
|---|---|
| Accessors on `Condition` | The rules would still be spread over its callers |
| An actor with a mailbox for the lifecycle | A halt must stop reads before its caller goes on, and a commit must be served before it is announced. Both would wait for another task |
| A phase that a timer turns stale | A paused process would serve from the old phase until that timer's task ran. So a status holds the times at which it ends, and each read compares them with the clock |
| An event for each recovery | The stored handovers change inside `chain`, by several paths, and a late event would let a read through. So the last recovery's height is an argument of each question |
| A callback from the commit into the pool | It only hides the call. The commit leaves news in a feed, and whoever uses the pool takes that in first |

None of those was built.

## What changed in behaviour

A commit used to check the waiting governance messages against its state before it announced the block. The pool's owner now does that, a moment later. So a message that is on chain may be forwarded once more, and a full share is checked again before anything is refused.
A node that waits for disk space also announces that at once.

## How it was checked

The simulator ran 12 seeds on 0.6.0's node and on the restructured one, with nothing else changed (`stepwise-sim SEED --log`, seeds 1 to 8, 300376, 2000172, 2000950 and 2002057).
Eight logs were the same line for line, with every simulated time, apart from module names. They include the last four seeds, to which tests were pinned. Seeds 1, 3, 7 and 8 part after 70 lines or more, three of them by 1 to 6 ms.
The later check of messages is the likely cause, and that was not confirmed.

Shifted schedules showed two needless wakes, which are gone:

- With one channel for jobs and one for news, the pool's task woke itself once more for each block. One whole-node test that is expected to fail passed because of that shift.
- The pool was woken for the signatures of every block, where it had been only for 1,024 or more. With that alone, all eight logs that were compared parted at the first block.

The first guess was that the second channel explained everything.

The lifecycle's property test judges random histories of events by the rules as they read on the whole history, with no state of its own.
