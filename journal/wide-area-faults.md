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
goes on answering. That script was not kept. The fourth run has [a new one](../experiments/outside-checker).

## The first run

The first three runs had 4 million accounts, a ceiling of 25,000 items a block and 4 cores a validator. Regions and traffic were today's.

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

56 validators at commit `81a1a49`, with the same faults for the same times. Each fault now began
only once the last one's backlog had cleared, and the region's refused writes fell from 761,503 to 28,291.
H was 14 and F 133. `load` and `verify` passed, and all 56 validators and a follower had the same block F.

| Measure | Result |
|---|---|
| Transactions | 2,934,866 sent, all final. None lost or wrong. 372,281 were refused at least once |
| Reads | 874,042 checked, none wrong. 33,104 were refused at least once |
| Reads given up after 20 s | 6,506: 5,560 in the power loss and 946 in the split |
| Block time on a node | Median 563 ms, 99th percentile 1,245 ms, slowest 1,591 ms. None over the budget of 2,000 ms |
| Finality between faults, with 60,000-byte packets | Median 4.2 s, 99th percentile 7.1 s. Over the whole migration, faults included, the latter is 82 s |
| Answers or votes before catching up | None |
| Oldest answer from a cut-off node | Superseded 24 s earlier. Each refused reads once stale |
| Most memory and disk on a node | 1.7 GB and 1.9 GB |

Refusals count attempts. `load` retries on other nodes, so one transaction can meet many.

| Fault | Longest block interval | All serve and vote, after the repair | Refused writes | Refused reads | Slowest payment |
|---|---|---|---|---|---|
| The next leader frozen for 16 s, then killed | 7.6 s | 12 s | 322 | 61 | 14 s |
| 18 killed for 45 s | 7.7 s | 13 s | 6,464 | 1,865 | 9 s |
| A disk from height 5, restored at 35 | 6.3 s | 30 s | 392 | 102 | 7 s |
| Power lost on all for 20 s, dropping unsynced writes | 30.8 s | 6 s | 2,678,830 | 116,318 | **123 s** |
| Region D cut off for 50 s | 6.8 s | 17 s | 28,291 | 8,360 | 34 s |
| A and B split from C and D for 42 s | 50.3 s | 6 s | 8,410,990 | 230,661 | 64 s |
| Region B's packets to the others lost for 42 s | 6.7 s | 12 s | 33,158 | 7,940 | 38 s |
| 18 paused for 45 s | 7.5 s | 17 s | 7,088 | 1,941 | 16 s |
| A's clocks 30 s ahead and C's 30 s behind, for 70 s | 14.2 s | None stopped | 0 | 0 | 22 s |
| One disk full for 41 s | 6.1 s | 12 s | 164 | 83 | 13 s |
| One disk emptied, but for its keys and settings | 6.0 s | 19 s | 160 | 39 | 7 s |

| Goal | Measured |
|---|---|
| Finality within 3 blocks (18 s) of a quorum's return | 6.4 s after the power loss, and 2.6 s after the split |
| Catching up at 3 times the chain's speed | 7.1 times: 35 blocks in 30 s, from region D and across H |
| A dead leader delays one block by 3 s at most | 1.6 s, and 1.7 s with 18 dead |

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

A short one on the same 56 machines at commit `94e7bdf`, which changed how a validator verifies a proposal while it catches up.
`load` and `verify` passed, with 1,146,828 transactions and 339,425 reads: none lost, wrong or early, and no block over budget.

| Fault | Result |
|---|---|
| None: full traffic meets a new chain | 6,037 refused writes. The slowest payment took 25 s |
| 18 killed for 45 s | One block 1.5 s late. All were back 15 s after their start. 6,196 refused writes and 1,991 refused reads |
| Power lost on all for 20 s | Final again after 6.6 s. 1,416,942 refused writes, 112,876 refused reads and 4,658 reads given up. The slowest payment took 133 s |

It showed the slow restart again: blocks of 2, 8, 7, 8, 9, 14,
13, 17, 19 and 21 thousand transactions. The climb went on well after the fourth block, so the first sample is only part of the
cause. Caches that warm slowly, and the limit on growth over recent blocks, may be the rest.

## The fourth run

60 two-core validators, 20 million accounts, no ceiling, and two upgrades. The docs page has its figures. Three things were new in the test.

- **A checker of its own.** `load` shares its types, client and signing with the node, so one mistake could sit in both. The
  [outside checker](../experiments/outside-checker) was written from the documents. On a devnet it caught the `swap-owner`
  runtime, which the host cannot see, with 179 wrong reads and 56 wrong outcomes. It also caught 17 of 17 bugs planted in a record.
- **A power loss aimed at the commit.** Clients are now answered before the state is written, for about 0.2 s of each 6 s. A cut at
  a random time would nearly always miss that. So a script beside each node killed it at its first answer, and the power went
  afterwards. Restarting them apart shows that the block came from the node's own disk. 38 were hit. The other 22 lost power while running.
- **The giant's books.** Its genesis rows and the feed give every hold that it should have, so its fold could be checked unfinished.

| Found | Evidence |
|---|---|
| The fold overloads two-core validators, and the overload sustains itself | Block H held 15,145 transactions and passed the budget on 21 nodes. The next held 4,862. After the giant was done, the median node still spent about 95 µs on a transaction. The likely cause is that each first touch converts a whole account, while the backlog holds back the sweep that would have converted it. Nothing was profiled |
| An overloaded chain accepts transactions that then expire | 57,010 of `load`'s, although nodes also refused with `pool-full`. The checker's first was signed at about block 143 |
| Under that overload, single nodes pass the budget every few blocks | Ten blocks from 161 to 212, each on another machine, up to 2,800 ms |
| Short outages leave long backlogs | One block 11 s late at 74, then 32 blocks that carried little more than was offered. The 40 s split cleared in about 12, with warm caches |
| `proof get --chain-id` exits with 1 when it should say "try again" | First with any node that was down, which was fixed. Then four times in this run. The three that were looked at asked a node about 2 s after its start. Their messages were not kept |

### What the checker flagged, and what that was

Its rules were not changed after the run. It exited with 3.

| Rule | Times | Cause |
|---|---|---|
| An outcome changed or was lost | 90 | Each was `expired`, and is in no block of the feed. The answer is true, but the payment did not run |
| Not found after the faults | 465 | Those 90, and 7 with no outcome when the run ended. The other 368 ran in blocks 2 to 18, which nodes had pruned from the feed. Asked by `/v1/blocks/H/results` afterwards, all 368 were unchanged |
| A refusal that cannot be retried | 596 | All were `expired`, for payments sent again too late |
| `proof get` failed for good; over budget | 4; 36 | As above |

### Mistakes in the test

- A slip in a wait made the faults meant for the giant's conversion land during v3's notice. They were injected again in the
  right place. So v3 began only seven blocks after a power loss, with a small backlog, which may have made block H worse.
- `verify` read from a validator during blocks 120 to 150, and a snapshot was saved from 20 of them from block 192. Both added to their work.
- Once `load` had drained, the sweep passed about 500,000 items a block. The machines were given up at 51%, so `verify` never judged v3.
