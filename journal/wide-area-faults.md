# Faults on separate machines: what the runs found

## The problem

The simulation has no bandwidth, CPU time or paused processes, and `chaos` has one disk, one clock and no delay. Neither can
show a real power loss under load, or how long recovery takes. [docs/wide-area.md](../docs/wide-area.md) has the method.

## Why there is a watcher

`load` judges an answer against the height that the answer names. A node that served an old state for an hour would pass. It
also stops asking a node that is away, so it sees little of the seconds in which one comes back. A separate script therefore
polled every node four times a second, and failed the run on:

- an answer, or `"voting": true`, from a restarted node below the height that was final when it started;
- an answer from a node whose height had stood still for over 31.5 s;
- an answer whose height had been superseded over 31.5 s earlier.

Each rule was shown to fire by editing a good trace: an answer while syncing, a vote while syncing, and a frozen node that
goes on answering. The script is not in the repository.

## The first run

13 validators at commit `02d3baf`. H was 14 and F 178. The plan was 16, and three machines did not start.

| Fault | Longest interval | All serve and vote again, after the repair | Refused attempts: writes, reads | Slowest payment |
|---|---|---|---|---|
| The next leader frozen, then killed | 7.3 s | 11 s | 404, 124 | 15 s |
| 4 killed for 45 s | 10.8 s | 13 s | 5,271, 1,386 | 12 s |
| A disk from height 5, restored at 34 | 6.3 s | 26 s | 113, 182 | 8 s |
| Power lost on all for 20 s | 31.9 s | 5 s | 1,058,268, 16,615 | 57 s |
| Region D cut off for 50 s | 10.0 s | 13 s | 761,503, 5,000 | 100 s |
| A 6-7 split for 42 s | 47.1 s | 5 s | 2,287,804, 126,697 | 65 s |
| Region B unheard for 42 s | 7.5 s | 8 s | 6,056, 1,709 | 40 s |
| 4 paused for 45 s | 10.8 s | 9 s | 8,865, 2,046 | 18 s |
| 3 clocks ahead and 3 behind by 30 s | 13.5 s | None stopped | 0, 0 | 30 s |
| A full disk for 41 s | 7.4 s | 10 s | 632, 341 | 9 s |
| An emptied disk | 6.5 s | 19 s | 489, 221 | 8 s |

Finality returned 6.1 s after the power did, and 3.6 s after the split healed. The restored node replayed 33 blocks in 25 s,
7.7 times the chain's speed. No transaction was lost, no answer was wrong, early or stale, and `verify` passed.

| Found | Evidence |
|---|---|
| A backlog drains slowly after every node restarts | The ten blocks after the power loss carried 6,000 to 28,000 transactions, against 20,000 offered. The five after the split carried 33,000 to 52,000. The backlog lasted into the next fault, and its full pools caused 739,137 of that fault's refused writes |
| A new network starts slowly too | Its first loaded blocks carried 8,000, 14,000, 16,000 and 18,000 |
| `"voting": true` on a node that cannot help a quorum | Cut-off nodes said so while stale, and while 9 blocks behind. Operators are told to wait for that flag before stopping another node |
| Several dead validators can cost more than the goal for one | One dead leader delayed a block by 1.3 s. With four killed or paused, one block was 4.8 s late. Three of the killed had consecutive turns |
| A full disk can look like a crash | Consensus met it first. The log has a panic with a backtrace, and no `halted:` line. The node still recovered by itself |
| A pause fails `load`'s budget check | One node was frozen inside block 94 and reported 45,985 ms. That is its true wall time |

### Mistakes in the test

- The gate between faults waited for votes, but not for the backlog, so two faults' refusals overlap.
- No machine was free to replace one, and the script went on regardless: it deleted a running validator's home. That node
  halted, started again, fetched the state and voted 29 s later, with no wrong answer. The planned fault was then done by
  killing a node and emptying its disk.

## The second run

56 validators at commit `81a1a49`, with the same faults for the same times. The docs page has its figures. Each fault now began
only once the last one's backlog had cleared, and the region's refused writes fell from 761,503 to 28,291.

| From the first run | In the second |
|---|---|
| The full disk's log | Fixed: one `halted: its disk is full` line, and no backtrace |
| `"voting": true` while stale | The same |
| One block 4.8 s late | Not seen. The longest delay with 18 dead was 1.7 s. The order of turns differs, so this is no sign of a fix |
| The pause failed `load` | Not seen: no node was frozen inside a block, by chance |
| The slow backlog | Worse |

### The slow restart

After the power loss, blocks 42 to 49 carried 1,391, 6,104, 6,221, 6,215, 7,630, 20,734, 23,727 and 23,386 transactions. Pools
were full, and the median node spent 318 to 400 ms of its 2,000 on blocks 43 to 46. So the backlog grew for half a minute after
finality had returned, and cleared at block 60.

Block 42 was small and ran on cold caches: about 130 µs a transaction, against 12 µs before. The pace's estimate fills all five
of its slots with its first sample, and caps a block by the second highest. That sample therefore rules until four more have
come, which matches blocks 43 to 46. In the first run, the first block after the restart happened to hold 19,500
transactions, so the cold start was spread thinner. This cause comes from reading the code: no change was tried in these runs.

## The third run

A short one at commit `94e7bdf`, with f killed and a power loss. It showed the slow restart again: blocks of 2, 8, 7, 8, 9, 14,
13, 17, 19 and 21 thousand transactions. The climb went on well after the fourth block, so the first sample is only part of the
cause. Caches that warm slowly, and the limit on growth over recent blocks, may be the rest.
