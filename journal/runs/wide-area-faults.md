# Faults on separate machines: what the runs found

## The problem

The simulation has no bandwidth, CPU time or paused processes, and `chaos` has one disk, one clock and no delay. Neither can
show a real power loss under load, or how long recovery takes. [docs/wide-area.md](../../docs/reference/wide-area.md) has the method.

## Why there is a watcher

`load` judges an answer against the height that the answer names. A node that served an old state for an hour would pass. It
also stops asking a node that is away, so it sees little of the seconds in which one comes back. A separate script therefore
polled every node four times a second, and failed the run on:

- an answer, or `"voting": true`, from a restarted node below the height that was final when it started;
- an answer from a node whose height had stood still for over 31.5 s;
- an answer whose height had been superseded over 31.5 s earlier.

Each rule was shown to fire by editing a good trace: an answer while syncing, a vote while syncing, and a frozen node that
goes on answering. That script was not kept. The fourth run has [a new one](../../scripts/outside-checker).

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

60 two-core validators, 20 million accounts, no ceiling, and two upgrades. Commit `af60563` ran blocks 1 to 73, and `725ea2b` the rest.
Faults came at fixed times, so some overlap. **It failed two checks**: 16 blocks passed the budget, and accepted transactions expired.

| Promise | Result |
|---|---|
| 1. A final transaction is never lost or reverted | Held for `load`'s 4,175,611. The checker's 6,366 were all found unchanged after the faults |
| An accepted transaction that is resent runs before it expires | **Failed**: 57,010 of `load`'s 4,232,621, and 97 of the checker's 6,831 never ran |
| 2. One state root at each height | Held: `digest` on 60 nodes and 253 heights |
| 3. Only the authorized code runs, from exactly its height | Held, at 17 and 131 |
| 4. Every block keeps its budget | **Failed** on 36 of 13,133 node times, in 16 blocks. No pause explains any |
| 4. A read is right or a retryable refusal | Held for 1,267,619 reads by `load` and 304,495 by the checker. `load` gave up 2,295 after 20 s |
| 5. The result equals the offline migration | Held for v2, by `verify`. **Unproven for v3**, which did not finish |
| A restarted node neither answers nor votes before it has caught up | Held. Voting is judged by each node's own word |
| A node refuses reads after 30 s without a block | Held. The oldest answer had been superseded for 24 s |
| The feed misses and repeats no call | Held for 236 blocks, with each page from a random node |
| A proven read is right | Held for 583. Four times `proof get` exited with 1, where 4 was due |
| Recovery needs no person | Held. Nothing was done but to undo the fault and start killed processes |

| Blocks | Fault | Longest interval | Back |
|---|---|---|---|
| 15 to 22 | 19 killed for 45 s, across v2's H | 6.2 s | 16 s |
| 28 | One disk emptied, but for its keys and settings | 6.3 s | 39 s |
| 28 | One disk put back to block 15, votes included | 6.3 s | 32 s |
| 30 to 38 | Region C cut off for 45 s | 6.3 s | 13 s |
| 44 to 50 | 17 paused for 40 s | 7.4 s | 16 s |
| 56 | A and B split from C and D for 40 s | 46 s | 4 s |
| 73 | Power lost on all, just after an answer | 17 s | 2 s |
| 120 to 123 | During v3's notice: 19 killed, one of them emptied, then power lost on all | 17 s | 12 s, but for the emptied one |
| 132 to 136 | While the giant account was converted: 19 killed, then power lost on all | 11 s | 16 s, but for the emptied one |

| | v2: blocks 17 to 120 | v3: blocks 131 to 236 |
|---|---|---|
| Progress | 40 million items in 676 s | 10% in the 72 blocks with traffic |
| Block time on a node: median, 99th percentile, slowest | 925, 1,605 and 2,242 ms | 793, 1,760 and 2,872 ms |
| Blocks over the budget of 2,000 ms | 4, each on one node | 12: H on 21 nodes, and the others on one |
| Finality, 99th percentile | About 7.3 s between faults, and 55 s with them | About 300 s |

The giant account waited 12 blocks. Of 20,000 transactions offered, blocks held 4,800 straight after v3's H, 11,000 after 28 blocks and
20,000 after about 85. A node took at most 1.9 GB of memory and 5.2 GB of disk.

Three things were new in the test.

- **A checker of its own.** `load` shares its types, client and signing with the node, so one mistake could sit in both. The
  [outside checker](../../scripts/outside-checker) was written from the documents. On a devnet it caught the `swap-owner`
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

## Five trials before the fifth run

They ran on the fifth run's machines while the fold, the pace and the pool were being changed, and each was stopped early. The first four
began on a genesis that `migrate` had made for v2, which saved ten minutes each. Only the second was judged. No block passed the budget.

| Commit | Upgrade and faults | The giant's job | Calls a block, of 20,000 offered | Slowest block |
|---|---|---|---|---|
| `21078fa` | v3. Power lost on all at H + 47, then an emptied disk | 10 blocks | 9,500 during the job. The backlog cleared at H + 41. After the power loss, 17,400 at most in 23 blocks | 1,960 ms |
| `21e3605` | v3. Power lost on all at H + 19, an emptied disk, a snapshot | 7 | 8,600 to 12,400 during the job, and 24,600 at H + 16. Over 20,000 again 9 blocks after the power loss | 1,835 |
| `9582f54` | v3. 19 killed during the job, one of them emptied | 8 | 6,500 to 13,500 during the job, and 24,000 at H + 13 | 1,911 |
| `b73f37a` | v3. Power lost on all at H + 1 | 10 | 2,700 to 11,300 during the job, and 21,900 at H + 18 | 1,585 |
| `0791a1f` | v2. Power lost on all at H + 12 | | The backlog cleared in 11 blocks | 1,771 |

In the second, all 1,227,304 transactions became final and no answer was wrong. The checker, which now keeps what `proof get` says, showed
why that command exited with 1: a node that had just started did not give its genesis document. That was fixed before the fifth run.

Every trial of v3 got past 20,000 calls a block at some point, but the later ones by only 10 to 25%. We took that for a slow recovery. It was
also the whole margin, and the fifth run lost it.

## The fifth run

60 two-core validators and 20 million accounts at commit `0ce81cc`, released as 0.3.0, from v1 through v2 and v2.1 to v3. No answer was wrong, nothing
final was lost, and `verify` passed for all three upgrades. **It failed in two ways**: the fold to v3 could not carry the traffic, and three blocks
passed the budget, each on one validator just after a partition.

The standard traffic was stopped at block 293. Half of it ran from block 311 to 360, and after that only the checker's five calls a second.

| Promise | Result |
|---|---|
| 1. A final transaction is never lost or reverted | Held for `load`'s 5,991,972. The checker's 10,906 were all found unchanged after the faults |
| No block is final without a quorum | Held |
| A payment that is resent runs before it expires | Held through v2 and v2.1. **Failed in v3**: `load` gave up 30,145 that no node accepted, and 1,637 of the checker's never ran |
| An accepted one does not expire | Held for `load`. **Failed** for 3 of those 1,637 |
| 2. One state root at each height | Held, on 60 validators and 3 followers up to block 441. No node had cause to stop |
| 3. Only the authorized code runs, from exactly its height | Held at 45, 155 and 176, by hash and by which calls and queries worked. No node was restarted for an upgrade |
| 4. Every block keeps its budget | **Failed** on 3 of 29,325 validator times: 2,250, 2,047 and 2,012 ms |
| 4. A read is right or a retryable refusal | Held for 1,715,048 reads by `load` and 630,682 by the checker. `load` gave up 1,377 after 20 s |
| 5. The result equals the offline migration | Held for v2 and v3, by `verify`. The giant's 2 million holds in a final export equalled the checker's books |
| 5. Each item is converted once, and progress resumes | Held. The counters added up in every block, and never went back |
| Transfers are no slower during a migration | Held for v2. **Failed for v3** |
| The giant account waits 10 blocks at most | Held, just: it was read at H + 9 and paid at H + 10. Of the checker's 66 payments from those blocks, 65 ran by H + 29 and **one never did** |
| A restarted node neither answers nor votes before it has caught up | Held, also with an old or an empty disk. Voting is judged by each node's own word |
| A node refuses reads after 30 s without a block | Held |
| The feed misses and repeats no call, and a proven read is right | Held, with each page and each of 1,214 attempts at a proof from a random node |
| A new node joins, and an archive replays from genesis | Held. The first was ready in 59 s. The second ran 318 blocks in 185 s on 4 cores, and followed to the end |
| Recovery needs no person | Held. Nothing was done but to undo the fault and start killed processes |

| Blocks | Fault | Longest interval | Back | Slowest payment |
|---|---|---|---|---|
| 43 to 50 | 19 killed for 45 s, across v2's H | 6.4 s | 16 s | 9 s |
| 68 | One disk emptied, and one put back to block 43, votes included | 6.1 s | 50 s | 8 s |
| 77 to 85 | Region C cut off for 45 s | 7.5 s | 24 s | 39 s |
| 89 | A and B split from C and D for 40 s | 45 s | 5 s | |
| 91 | Power lost on all, on top of the split's backlog | 18 s | 2 s | 172 s |
| 153 to 160 | 17 paused for 40 s, across v2.1's H | 6.2 s | 13 s | 14 s |
| 177 to 180 | While the giant account was converted: 19 killed for 18 s, one of them emptied | 6.2 s | 76 s | Minutes |
| 318 | Power lost on all, at half the traffic | 12 s | 18 s | 42 s |

At block 91, 29 validators were killed as they gave their first answer at that height. Then the power was cut, and each was started with
no peer in reach. All 29 still held the block. The backlog of the split and the power loss cleared at block 120.

| | v2: blocks 45 to 145 | v3: blocks 176 to 426 |
|---|---|---|
| Enactment to finish, for 40 million items | 658 s | 1,511 s, with the traffic cut |
| Items a block, between faults | 505,000 headers or 720,000 holds | 34,000 at full traffic, 148,000 at half and 400,000 with none |
| Block time on a validator: median, 99th percentile, slowest | 1,012, 1,543 and 2,250 ms | 890, 1,472 and 1,973 ms |
| Finality before H: the median of each block's 99th percentile | 7.4 s | 7.4 s |
| The same between faults | 7.4 s, and 10.2 s in the worst block | 202 s at full traffic, and 7.1 s at half |
| `rehearse`: its time, and the time to plan with | 288 s and 3,618 s | 912 s and 11,718 s |
| `verify`, on 8 cores | 164 s, with v2.1 | 234 s |

A validator took at most 2.2 GB of memory and 5.3 GB of disk. The rehearsals ran on two threads of a machine that also held a follower.
That of v3 passed, and put the giant's wait at 6 blocks.

Of 20,000 transactions offered a block, blocks held 7,500 during the giant's job and 15,200 in the next 108, with no further fault. The checker
waited 7 s between attempts, and lost about half of its payments from those blocks. `load` lost about one in eighty. The 2,250 ms came as a slow node
replayed a block that was sized while it was cut off. The other two were the first blocks after the split. The archive follower took 5 s at each migration's H, to copy its state.

The faults and the checker's rules were fixed beforehand, and no rule was changed afterwards. The checker had gained
rules for new logic by its behaviour, the giant's wait, a split and a final export. It caught 28 of 28 bugs planted in a devnet's record.
It now tells a payment that never ran from one that changed, accepts `expired` once that is true, and asks a follower for pruned blocks.

| Found | Evidence |
|---|---|
| Two or three slow machines hold a fold below the offered traffic, for good | From block 186 to 293 the slowest took 1,150 to 1,970 ms for 12,000 to 18,800 calls, and the median 860 ms. One sample of the two slowest showed 18% and 5% of the processor stolen, against 0.2% on a fast one. The sweep stayed at one step, so calls stayed dear |
| The budget was kept in that overload, and `load` had nothing accepted expire | Both failed in the fourth run. The price was 1,649,761 of 5,515,241 transactions refused at least once, over the whole run |
| Blocks just after a partition can pass the budget | Block 82 had 24 steps, against about 15 while the slowest node reported. Block 90 had 27. Block 91 had 30,220 calls, and one node took 1,604 ms to run them |
| `rehearse` did not warn of the lasting overload | For v3 it passed, and warned of a queue of 2 blocks. Only its time to plan with was of the right size: 3.3 hours, against about 2 at the live pace |
| Its time to plan with is unsteady | For v2 it gave 1,020 s in a trial and 3,618 s in the run, on the same machine, from times of 198 and 288 s |
| `load` can pass with most of a run unchecked | From a mid-fold snapshot it left 418,099 of 506,876 outcomes unchecked, and said so in a note. One account that the run touched had no starting row, probably a large one not yet converted. We think that the doubt spread from it through the giant |

| The checker flagged | Times | Cause |
|---|---|---|
| A payment never ran | 1,637 | All were signed in blocks 179 to 262. A node said `expired` for three, signed at 262, so it had accepted those |
| Over budget | 3 | As above |
| A refusal that cannot be retried | 6 | `slow-request`. The three that we looked at came near block 302. Probably the checker's own stall: it had a thread for each of 1,600 payments that it was still resending, and blocks 306 to 308 hold none of its calls |

### Mistakes in the test

- The gate between faults took the first block after the split for a sign that the backlog had cleared. So the power loss came two
  blocks later, and their effects cannot be told apart.
- That gate never opened in v3, and we looked only after nine minutes. The plan was to stop the traffic later, if at all. It was stopped at block 293
  so that `verify` could judge the fold, and the second power loss came at half the rate. No power was cut during the giant's job, as it was in the fourth trial.
- The checker does not note a 202, and goes on resending after the expiry. Its stall may have raised its own count of payments that never ran.
- v2.1 and v3 were rehearsed on the migrated genesis, and not on a snapshot of the live chain.

## The sixth and seventh runs

Both ran 0.4.0 at commit `ca6e4e8`, with 20 million accounts. The machines that we could afford did not
cover another fold on 60 validators. So the sixth took four 4-core validators through all three upgrades, and the seventh repeated the fifth's faults on 60
for v2 alone. They cost 11 and 40 core-hours. The checker's rules were fixed beforehand, and it flagged nothing in either. It had caught 29 of 29 bugs planted in a local record.

| The fifth run, on v2 | The seventh |
|---|---|
| Three blocks over budget, after partitions | None reported. The slowest time was 1,766 ms during the cut, and 1,512 ms on the first block after the split. The second has no time |
| Blocks of 24 and 27 steps while validators were silent | 16 at most during the cut, as before it, and 11 after the split |
| A backlog of 29 blocks, and a slowest payment of 172 s | 28 blocks, and 130 s |
| 505,000 headers or 720,000 holds a block, and 658 s | 488,000 or 612,000, and 711 s |

The step counts suggest that allowing for silent validators works. The absence of overruns says less, since the hosts were quieter: 1.2% of the
processor was stolen at most over the run, against samples of 5 and 18% in the fifth.

| Found | Evidence |
|---|---|
| A state sync from far away is slow | Region D fetched 3,309 MiB in 181 s, at a steady 17 MiB a second while the chain ran, and about 25 while it stood. Region B took 69 s in all. We suspect the limit of 16 chunks on their way, and tried no change |
| A few payments wait far longer than their neighbours after an outage | In the sixth, the backlog of the stop had cleared by block 132, yet block 139 held a payment of 132 s. In the seventh, blocks 96 and 97 held some of 107 to 111 s, with medians under 9 s. All ran before they expired. We did not trace them |
| After a power loss, two-core blocks start small | Blocks 71 to 75 held 2,912, 5,951, 11,901, 19,987 and 20,947 calls, and later ones about 28,500. On four cores the fourth block held 45,292 |

### Their figures

Where a cell has two counts, `load`'s is first and the outside checker's second.

| Promise | 60 validators | 4 validators |
|---|---|---|
| 1. A final transaction is never lost or reverted | Held: 2,849,719 and 3,783 | Held: 3,728,797 and 5,375 |
| A payment that is resent runs before it expires | Held for all | Held for all |
| No block is final without a quorum | Held | Not judged |
| 2. One state root at each height | Held, to block 144 | Held, to block 187 |
| 3. Only the authorized code runs, from exactly its height, with no restart for it | Held at 24 | Held at 24, 71 and 90 |
| 4. Every block keeps its budget | Held on 8,587 validator times. **Unproven for block 70** | Held on 791 |
| 4. A read is right or a retryable refusal | Held: 855,002 and 180,782 | Held: 1,108,526 and 20,159. `load` gave up 10,225 more after 20 s |
| 5. The result equals the offline migration | Held | Held for v2 and v3 |
| 5. Each item is converted once, and progress resumes | Held | Held |
| The giant's 2 million holds in a final export equal the checker's books | Held | Held |
| Transfers are no slower during a migration | Held between faults | Held between faults, but for the giant's wait |
| In a fold, the giant account waits 10 blocks at most | | Held: read at H + 5, paid at H + 6 |
| None of its payments is lost or fails for that | | Held. All 39 that the checker made meanwhile had succeeded by H + 7 |
| A restarted node neither answers nor, by its own word, votes before it has caught up | Held | Held |
| A node refuses reads after 30 s without a block | Held | Held |
| The feed misses and repeats no call, and a proven read is right | Held, with 361 proofs | Held, with 433 |
| A new node joins | | Held. It served after 78 s |
| An archive replays from genesis through all four runtimes | | Held: 224 blocks in 146 s |
| Recovery needs no person | Held | Held |

"Back" runs from the repair until the nodes that were hit serve and vote.

| Blocks | Fault among 60 | Longest interval | Back | Slowest payment |
|---|---|---|---|---|
| 22 to 29 | 19 killed for 45 s, across H | 6.0 s | 17 s | 8 s |
| 47 | One disk emptied, and one put back to block 22, votes included | 6.0 s | 51 s | 11 s |
| 56 to 63 | Region C cut off for 45 s | 6.0 s | 17 s | 41 s |
| 68 | A and B split from C and D for 40 s | 44 s | 4 s | See the next |
| 70 | Power lost on all, on top of the split's backlog | 13 s | 3 s | 130 s |
| 103 to 110 | 17 paused for 40 s | 6.0 s | 14 s | 13 s |

Every validator was killed as it gave its first answer at block 70. Then the power was cut, and each was started with
no peer in reach. All 60 still held the block. The backlog cleared at block 98.

| Blocks | Fault among 4 | Longest interval | Back | Slowest payment |
|---|---|---|---|---|
| 12 to 15 | B killed for 18 s, in v1 | 6.0 s | 12 s | 8 s |
| 22 to 29 | C killed for 45 s, across v2's H | 6.0 s | 11 s | 8 s |
| 38 to 45 | D cut off for 45 s | 6.0 s | 17 s | 35 s |
| 50 | B's disk emptied, as v2 finished | 6.0 s | 78 s | 8 s |
| 69 to 76 | A killed for 45 s, across v2.1's H | 6.0 s | 15 s | 8 s |
| 91 to 94 | C killed for 18 s, while the giant was converted | 6.0 s | 12 s | 44 s, in the giant's wait |
| 102 | D's disk emptied, in mid-fold | 6.0 s | 219 s | 8 s, until the next |
| 120 | A cut off for 45 s. D was not back, so the chain stopped | 48 s | 4 s | 132 s |
| 135 | Power lost on all, and back at once | 6.7 s | 3 s | 32 s |

The 60 took 711 s for v2. These are the migrations of the four.

| Each of 40 million items | v2 | v3 |
|---|---|---|
| Blocks | 24 to 50 | 90 to 178 |
| Enactment to finish, faults included | 162 s | 577 s |
| Items a block, between faults | 1,678,000 | 576,000 |
| Block time on a validator: median, 99th percentile, slowest | 1,088, 1,600, 1,785 ms | 1,164, 1,571, 1,643 ms |
| Finality before H: the median of each block's 99th percentile | 7.1 s | 7.0 s |
| The same between faults | 7.0 s | 7.1 s |

A validator among the four took at most 2.3 GB of memory and 5.4 GB of disk. `verify` took 256 s on 4 cores for their three upgrades, and 127 s on 8 for the one of the 60.

### Mistakes in the test

- `cut.py` hit all 60 validators, where it had hit 29 and 38 before. That made the check of durability complete, but left nobody to time the block, so
  `load` failed `coverage`. A local rehearsal had shown that this could happen, and we kept the schedule. A few validators should be spared next time.
- The sixth run's faults came at fixed heights. v2 finished sooner than we expected, so the emptied disk met its last block and not its middle. In v3 the
  emptied validator was not back when the cut began, so that cut tested a lost quorum and not a lost validator.
- No pause landed inside a block, so `load --judge --paused` had nothing to explain.
- No upgrade was rehearsed on these machines, so the runs say nothing about `rehearse`'s projections.

## The eighth run

The first with staging: 60 two-core validators at commit `d22bbe0`, through v2 (blocks 18 to 47, 193 s) and the fold to v3 (58 to 175). The faults and the
method were those that [docs/wide-area.md](../../docs/reference/wide-area.md) now describes. A model that wrote none of the code ran it. No answer was wrong: `load` checked
2,865,813 final transactions and 911,582 reads, and the outside checker 3,985 and 232,793. Roots agreed, and nobody answered or voted before catching up.

| Found | Evidence |
|---|---|
| The fold does not carry the traffic | Its blocks held 12,000 to 18,000 of the 20,000 calls offered, from H on. The median validator needed about 750 ms for them, and the slowest 1,300 to 1,700 |
| So payments expired | Of `load`'s, 3,988 were accepted and never ran, and 171,087 were never accepted. Of the checker's 5,400, 1,240 never ran, 18 of them after a 202. Finality p99 reached 320 s |
| Slow machines that no fault hit passed the budget in the fold | 2,769 and 2,155 ms on one at H + 1 and H + 2, 2,007 ms on another at block 117, and 2,422 ms on a third at 146. Each time the calls took most of it |
| A validator that was down across H swept its replayed blocks inside the budget's total | Three took 2.4 s on block 59, of which 1.9 s was the sweep. This was changed before the next run |
| Validators that were cut off replay slowly | Up to 3,327 ms for a block, mostly in calls |
| A paused upstream stalls a follower | It got no block for 17 s, though 10 of its 15 upstreams ran |

| Blocks | Fault | Longest interval | Level after the repair |
|---|---|---|---|
| 24 | Power lost on all, at 4 million items a block. No block passed the budget for it | 15.5 s | 30 s |
| 30 | 19 killed for 18 s | 6.4 s | 29 s |
| 57 | 19 killed for 30 s, across the fold's H | 7.1 s | 24 s |
| 73 | 19 paused for 30 s | 8.1 s | 10 s |
| 86 | A home put back to block 2 | 6.7 s | 133 s |
| 86 | A disk emptied | 6.3 s | 52 s |
| 100 | Region C cut off for 45 s | 6.7 s | 20 s |
| 128 | A split for 40 s | 48 s | 77 s, for the newcomer's seat |

Four damaged staged files, 12 wrong clocks and a change of validator delayed no block.

### Mistakes in the test

- `verify` did not run: its `--scratch` folder did not exist, and the machines were needed for the next run.
- `costs.py` dated a block by when the chain made it. So it blamed the old disk's replays on the power loss. It now goes by each validator's log.
- Under the fold's overload, `load`'s record of refusals grew to 14 GB, and nearly filled the client's disk.
- The next run began on a build that was then superseded. It was stopped within a minute, before any upgrade, and not judged.
- In the later run with slow disks, `load` got a second SIGINT while it was finishing. It exited with a cut record, which `load --judge` refuses.

## The run of 65b8b9e

It had 60,000-byte packets, and otherwise the method of [docs/wide-area.md](../../docs/reference/wide-area.md).

**No answer was wrong, no final payment was lost, and no validator passed the budget unless a fault had just hit it.** Two checks failed:

- **The fold did not carry the traffic.** Its blocks held about 70% of it, so payments waited for minutes and some expired. `marrow-v2` carried all of it, but [not on slow disks](#with-slow-disks) after a power loss.
- **A validator whose disk was 83 blocks old needed 139 s to get level**, against its 5 s of downtime and 10 blocks.

### What is promised, and what held

`load` judges its own traffic. An [outside checker](../../scripts/outside-checker), which shares no code with Stepwise, polls
every validator four times a second. It pays between its own accounts and the giant one, and keeps books on them. Where a cell has two counts, `load`'s is first.

| Promise | Verdict |
|---|---|
| 1. A final transaction is never lost or reverted | Held: 2,771,909 and 4,341 |
| A payment that is resent runs before it expires | **Broken in the fold.** 3,456 and 11 were accepted and expired. 249,353 and 949 were never accepted |
| No block is final without a quorum | Held |
| 2. One state root at each height | Held, to block 181 |
| 3. Only the authorized code runs, from exactly its height | Held at 18 and 57 |
| 4. Every block keeps its budget | Held on validators that no fault had just hit, and after the power loss. Of 10,619 times, [11 on those that were hit](#faults) passed it |
| 4. A read is right or a retryable refusal | Held: 906,599 and 238,617 |
| 5. The result equals the offline migration | Held: `verify` passed for both upgrades |
| 5. Each item is converted once, and progress resumes | Held. The giant's 2 million holds in a final export equal the checker's books |
| A returning validator neither answers nor, by its own word, votes before it has caught up | Held |
| It is level within its downtime and 10 blocks | Held, but **broken for the old disk** |
| A node refuses reads after 30 s without a block | Held |
| Damaged staged work changes no result | Held, with no halt |
| Up to f wrong clocks leave the stamps right | Held |
| A validator is replaced in mid-migration, with no stop | Held. The newcomer caught up in about 50 s, and voted from block 141, as the motion said |
| The giant account waits 10 blocks at most in a fold | Held: read at H + 2 |
| The feed misses and repeats no call, and a proven read is right | Held, with 439 proofs |
| Recovery needs no person | Held. Nothing was done but to undo each fault and start killed processes |

### Faults

Each met a migration. A power loss drops unsynced writes. A validator is **level** once it serves, votes and no longer waits for staging.
The time runs from the repair, for the slowest of those that were hit. Payments are the outside checker's.

| Block | Fault | Longest interval | Level | Slowest payment |
|---|---|---|---|---|
| 20 | A staged file overwritten on one, and cut on another | 5.9 s | At once | 8 s |
| 24 | Power lost on all for 5 s, after a block of 4.1 million items | 12.7 s | 4 s | 42 s |
| 30 | 19 killed for 18 s, in that backlog | 6.7 s | 24 s | 47 s |
| 56 | 19 killed for 30 s, across the fold's H | 6.5 s | 30 s | 34 s |
| 72 | 19 paused for 30 s | 6.5 s | 10 s | 71 s |
| 85 | A staged file removed on one, and overwritten on another with its time put back | 6.3 s | At once | 83 s |
| 85 | A disk emptied, in region D | 6.3 s | 40 s | Some expired, from here on |
| 85 | A home put back to block 2, votes included | 6.4 s | **139 s** | |
| 88 | 6 clocks an hour ahead and 6 behind, for 48 s | 6.3 s | At once | |
| 100 | Region C cut off for 45 s | 6.4 s | 24 s | |
| 114 | One killed for good, and replaced by a motion | No stop | | |
| 128 | A and B split from C and D for 40 s | 47 s | Caught up in 4 s | |

The validator whose staged file was overwritten took 2,147 ms on that block. Validators in region C passed the budget ten times around their cut, and the worst took 3,464 ms.
`load` excuses neither, so it failed `budget`, besides `finality`. Returning validators also waited up to 6.4 s a block for staging, which is
[outside the budget](../../docs/internals/pace.md#what-counts-against-the-budget). The one with the old disk still did so after its 10 blocks, and the checker flags that twice.

### The migrations

| Each of 40 million items, faults included | v2 | v3 |
|---|---|---|
| Blocks | 18 to 46 | 57 to 177. New traffic ended at 145, with 74% done |
| Enactment to finish | 181 s | 768 s |
| Calls in a block, of about 20,000 offered | 20,400 | 14,000, to block 145 |
| Block time on a validator: median, 99th percentile | 753, 1,416 ms | 700, 1,457 ms, to block 145 |

A validator took at most 2.0 GB of memory and 5.3 GB of disk. `verify` took 189 s on the clients' machine. [performance.md](../../docs/reference/performance.md) has the times without faults.

### With slow disks

A second run repeated v2 and its faults, with each validator's disk capped at 125 MiB and 3,000 operations a second. **It carried the traffic until the power loss, and not after.**
The next five blocks held under 3,000 calls each. After the kill of 19, blocks held about 14,000 of the 20,000 offered, so new traffic was stopped at block 49, with 38% done.
The migration finished at block 69, after 321 s.

`verify` passed. The outside checker found no wrong answer in 92,983 reads, and its 1,879 valid payments all ran. Those sent around the kill waited up to 226 s. The killed were level after 42 s.
No block passed the budget after the power loss. Before it, the validator whose staged file was cut took 2,091 ms. `load` was interrupted by mistake, and gave no verdict.

## With cheaper calls

A model that wrote none of the code fixed the faults and rules, and ran two rounds.

**1c021ee, with 60,000-byte packets.** No answer was wrong. All 2,661,529 transactions became final, the fold carried all the traffic, and every validator that was hit was level in time:
the old disk in 41 s, and the empty one in 56. The budget was passed in 14 of 8,667 times, all on validators just paused or cut off, and the worst took 3,951 ms. Their first block back
ran its calls three to four times slower than usual, perhaps because the host had taken their idle memory. Warming again after an absence was not tried. `verify` and the final export were
not judged, since the client's disk filled and its follower pruned.

**40eee17, with 1,500-byte packets,** has [its results below](#the-run-of-40eee17). The network's tunnels then run on the validators' two cores, and a block of standard traffic took about 570 ms against 445.
That left too little room above the traffic to clear the backlog of a power loss in the fold. The first blocks after one are also small: 1,000, 4,000, 8,000 and 11,000 calls.

### What is missing

- A third run, of 5b7c0f6 on capped disks, was prepared and never started. The machines stood idle for 25 minutes meanwhile.
- So the last two changes, 70d6d45 and 5b7c0f6, have met the simulation and the tests, but no separate machines.
- The second round's page was written from its two judges' output and the validators' logs. The times to get level were not worked out for it.

## The run of 40eee17

This was 0.5.0, from v1 through `marrow-v2` and the fold to `marrow-v3`, with 1,500-byte packets. A model that wrote none of the code ran it, and fixed its faults and rules beforehand.

**No answer was wrong, and no final payment was lost. Two checks failed:**

- **After the power loss, the fold did not carry the traffic.** Its blocks held about 17,000 of the 20,000 calls offered, so payments waited for minutes and some expired.
- **Validators passed the budget 34 times.** Most had just been hit by a fault, and the worst took 5,559 ms. Two had not, and took 2,350 and 2,108 ms.

### What is promised, and what held

`load` judges its own traffic. An [outside checker](../../scripts/outside-checker), which shares no code with Stepwise, polls
every validator. It pays between its own accounts and the giant one, and keeps books on them. Where a cell has two counts, `load`'s is first.

| Promise | Verdict |
|---|---|
| 1. A final transaction is never lost or reverted | Held: 2,729,216 of `load`'s were final. All 114 answers from just before a power loss still stood after it |
| A payment that is resent runs before it expires | **Broken.** Of `load`'s, 366 were accepted and expired, and 102,327 were never accepted. 424 of the checker's 4,308 never ran |
| 2. One state root at each height | Held |
| 3. Only the authorized code runs, from exactly its height | Held at 14 and 49 |
| 4. Every block keeps its budget | **Broken**, as above |
| 4. A read is right or a retryable refusal | Held: 849,655 and 194,518 |
| 5. The result equals the offline migration | Held: `verify` passed for both upgrades |
| 5. Each item is converted once, and progress resumes | Held. The giant's holds in a final export equal the checker's books |
| The giant account waits 10 blocks at most in a fold | Held: read at H + 2, and paid at H + 3 |

### Faults

| Migration | H to F, faults included | Faults, in order |
|---|---|---|
| v2, blocks 14 to 38 | 164 s | Two staged files damaged; power lost on all, and again as they restarted; 19 killed for 18 s |
| The fold, blocks 49 to 128 | 80 blocks, with a ceiling from 58 to 94 so that every fault met it | 19 killed for 30 s across H; two staged files damaged; power lost twice on all; 19 paused for 30 s; an old disk and an empty one; 12 clocks an hour off; a validator replaced; region C cut off for 45 s; a split without a quorum for 40 s |

A power loss drops unsynced writes. A node took at most 3.0 GB of memory and 5.2 GB of disk.

### Limits

- **Two cores leave little room in a fold at 3,000 transfers a second.** The slowest validator sets what a block holds, so the backlog of an outage may not clear before the fold ends. Plan it for a quiet hour, or with more cores.
- Slow disks were not tried.
- Full disks, one-way cuts and lying validators were not tried here. The simulation has those.

[The run of 0.7.0](trial-of-the-promises-on-60-machines.md) has its own entry.
