# The promises under faults on 60 machines, for 0.7.0

[The check of 0.5.0](wide-area-faults.md#the-run-of-40eee17) failed, with 34 overruns and 366 accepted payments that expired. This repeats it.
A model that wrote none of the code listed the promises, and committed the faults and rules below before the run.

## The promises, and the rule for each

They come from the brief, the README, [the page on faults](../../docs/concepts/faults.md), [the one on witnesses](../../docs/operate/witness.md) and [the procedure](../../docs/reference/wide-area.md).
One counterexample breaks a promise. The scripts are in [the outside checker](../../scripts/outside-checker).

| | Promise | It is broken if | Judge |
|---|---|---|---|
| 1 | A final transaction is never lost or reverted | An outcome or its place changes, is missing after the faults, or runs twice | `load`, `judge.py` |
| 2 | Nothing is acknowledged before it is durable | After a power loss, and with no peer in reach, a node does not show the block of its last answer within 20 s. Or that answer differs from the books | `cut.py`, `costs.py` |
| 3 | No block is final without a quorum | One is stamped and shown inside the split | `judge.py` |
| 4 | A payment that is resent runs before it expires | One never runs, accepted or not | `load`, `judge.py` |
| 5 | All nodes have one root at each height | Two headers differ, or a proof has another root | `load`, `judge.py` |
| 6 | Only the authorized code runs, from exactly its height | By hash or by behaviour, the code changes elsewhere than at 14 and 49 | `load`, `judge.py` |
| 7 | Every block keeps its budget of 2,000 ms | `load --faults` finds an overrun. That is today's count. The old counts are reported too: `total_ms` with no excuse, and the same with waits for staging | `load`, `judge.py`, `costs.py` |
| 8 | A read is right or a retryable refusal | It differs from the books, goes back, or is refused for good | `load`, `judge.py` |
| 9 | The result equals the offline migration | `verify` fails for either upgrade | `verify` |
| 10 | Each item is converted once, and progress resumes | Counters do not add up or go back, or the final export differs from the books | `judge.py` |
| 11 | The largest account waits at most 10 blocks | It is first read or paid after H + 10 | `judge.py` |
| 12 | A returning node catches up before it votes or answers, and a cut-off one stops answering | It does so below what was final while it was down, or after 31.5 s without a block | `load`, `judge.py` |
| 13 | It has caught up within its absence and ten blocks | It takes longer. `load` adds a download, and `costs.py` does not | `load`, `costs.py` |
| 14 | Wrong clocks leave timestamps right | A block's timestamp is over 5 s ahead or 300 s behind | `judge.py` |
| 15 | The feed misses and repeats nothing, and a proven read is right | Its counts differ from the headers', or a proof fails | `judge.py` |
| 16 | The chain goes on with f away, and nothing needs a person, even after all lose power | Anything is needed but to undo the fault and start the killed, or a node exits by itself | `costs.py` |

The run counts only if every fault meets a migration, and `plant.py` catches each of its 30 errors in this run's record.
Row 2 counts only if a file written without a sync at the moment of the answer is gone after the power loss.

## The faults

The machines, delays, traffic, seed and heights of enactment are those of the procedure, which then had 20 million accounts, single transactions only, and no faults in a notice. `inject.py` has 0.5.0's victims and blocks, unchanged.

| Block | Fault |
|---|---|
| 2 | One validator is stopped for a backup |
| 13 | A staged file is overwritten on one, and cut on another |
| 17 | All 60 lose power just after they answer at this height, and again as they restart |
| 20 | 19 are killed for 18 s |
| 47 | 19 are killed for 30 s, across the fold's H |
| 52 | A staged file is removed on one, and overwritten on another with its time put back |
| 57 | All lose power twice, as at 17 |
| 63 | 19 are paused for 30 s |
| 71 | One gets its home of block 2, and one an empty disk |
| 72 | 6 clocks are an hour ahead and 6 behind, for 48 s |
| 73 | One is gone for good. Its replacement is to vote from block 93 |
| 79 | Region C is cut off for 45 s |
| 91 | A and B are split from C and D for 40 s |

The old record does not give the blocks of the last two, or the ceiling, so those are chosen anew. These differ on purpose:

- **A power loss also erases the machine's marks.** Each region therefore has a one-core witness for its 15 validators, which keeps its power and shares its region's partitions.
- **v2 has a ceiling of 4 million items a block,** about 0.5.0's fastest block. Without it, v2 could end before its last fault.
- The fold's ceiling is a sixtieth of what remains, from block 58 or from when half is done, until block 94.

## The verdicts

There was one run, of `ce8c239c`, and no rule changed after it began. **Nothing was lost, wrong or expired. The check still fails, on the budget, and with more overruns than 0.5.0 had.**
Every fault met a migration, and `plant.py` caught all 30 errors in the real record. Where a cell has two counts, `load`'s is first.

| | Promise | Verdict |
|---|---|---|
| 1 | Nothing final is lost | Held for 2,666,567 and 3,890 transactions |
| 2 | Durable before acknowledged | Held for all 113 answers, of which none was wrong. Each node showed its block with no peer, after 7 s in the median and 18 s at most. All 113 unsynced files were gone. In the fold, 7 nodes had not answered |
| 3 | Nothing is final without a quorum | Held |
| 4 | A resent payment runs | Held for every one. 0.5.0 let 366 expire and never took 102,327. But the checker's slowest took 154 s |
| 5 | One root at each height | Held on 60 validators, to block 133 |
| 6 | Only the authorized code | Held at 14 and 49 |
| 7 | The budget | **Broken 52 times** of 8,195. By the old counts it is 59, against 0.5.0's 34, and 242 with waits for staging. The worst took 7,470 ms, against 5,559 |
| 8 | Reads | Held for 792,383 and 168,650. `load` gave up 7,668 more after retrying them |
| 9 | The offline migration | Held: `verify` passed for both upgrades, in 450 s on 8 cores |
| 10 | Each item once | Held. The final export of the largest account and the checker's own equals its books |
| 11 | The largest account | Held: read and paid at the fold's H + 1 |
| 12 | Catches up before it answers | Held. Voting is judged by each node's own word |
| 13 | Caught up in time | Held by `load`, for 236 returns. **Broken by `costs.py`,** which allows no download: the old disk took 69 s of 64, and the empty one 71 s of 61. About 50 s of each was the download |
| 14 | Timestamps | Held |
| 15 | Feed and proofs | Held, with 315 attempts at a proof |
| 16 | Nothing needs a person | Held. No node exited, and the newcomer took its seat at 93 |

v2 took blocks 14 to 34 and 143 s, and the fold blocks 49 to 116 and 490 s, ceilings and faults included. A block took 741 ms in the median, and 1,857 ms at the 99th percentile.
A node used at most 5.7 GB of disk and 4.2 GB of memory, against 5.2 and 3.0 GB in 0.5.0.

### The overruns

| Validators | Blocks | Times | Worst |
|---|---|---|---|
| Region C, replaying after its cut | 80 to 87 | 38 | 7,470 ms |
| The paused, on waking. Today's count excuses these, as one for each pause | 64 to 67 | 7 | 3,185 ms |
| The killed, replaying a block of 41,016 calls | 24 | 2 | 2,495 ms |
| Others, while region C came back | 88 and 89 | 7 | 2,564 ms |
| Others, in a backlog | 24, 65, 95, 96 and 129 | 5 | 2,545 ms |

In region C a call took 33 µs in the median before the cut. In the first four blocks that it replayed, a call took 84, 73, 62 and 47 µs, where the others had needed about 30.
So these were ordinary validators and ordinary blocks, which is more than [the known issue](../bugs/budget/slow-replay.md) said. The cause was not profiled.
The guess from 0.5.0, that the host takes an idle machine's memory, is still untested. So is another: six other machines were slow in the same second, so the machines may share hosts.
Each had lost 17 to 96 s of processor time to its host, beside about 870 s of work. Another network of 60 was under load in the same pool, which was not recorded for 0.5.0.

### The backlog

v2's backlog cleared in 12 blocks. The fold's lasted until the traffic stopped. After the power loss blocks held 1,396, 5,402, 9,945 and 16,998 calls, and then about 21,700 of the 20,000 offered.
After the split, ten blocks held 8,000 to 21,000, and the status named one slow validator. It later took 44 µs for a call, against a median of 29.
Finality's 99th percentile was 144 s in the worst ten blocks, about half of a payment's life. Another outage or two in the same fold would probably have met [the known issue](../bugs/budget/payday-backlog.md) of expiry.

## On one machine

Three campaigns with an earlier tester's checker also held on the same build, with `verify`. They do not judge the budget or expiry: 1, 8 and 5 of their accepted calls never ran.

| Campaign | Calls | Reads |
|---|---|---|
| 9 faults without remote witnesses | 8,217 | 6,593 |
| 10 faults with them | 8,122 | 6,446 |
| Changes of the block time in migrations, long-lived transactions, 6 cut state syncs and an archive | 6,994 | 6,023 |

## Limits of the test

- The fold's power loss stopped the chain for 45 s, and v2's for 23 s. The test waited for nodes that had not answered, and kept all apart until the slowest had shown its block. Earlier runs had gaps of 11 to 18 s, so this backlog was larger.
- A power loss erased the marks and dropped unsynced writes, but the kernel did not reboot. These disks never tear a 4 KiB block, and any sync saves all earlier renames, so a missing sync of a folder would not show.
- Power was cut at one moment of a block, within seconds of its answer, and then about 2 s into the restart. No witness lost power.
- Slow or full disks, one-way cuts and Byzantine validators were not tried.
- Before `deploy found`, some nodes logged that too many validators had old disks or no marks, and pointed to `node vouch`. They only lacked their first marks, as their other warnings said.
