# The promises under faults on 60 machines, for 0.9.0

**The question,** written before the run. Validators now convert the ledger during the notice, save that work, and adopt it in one splice. On one machine that has [kept the promises](trial-of-saved-staging-and-the-splice.md) with four validators.
Does it keep them with 60, in four regions and under full traffic, when all lose power in the notice, at the splice and in a fold? And do envelopes and payment ids still pay exactly once?
One machine cannot run 60 loaded validators, or give each its own disk and clock.

A model that wrote none of the code listed the promises, and committed the faults and rules before the run.

## The promises, and the rule for each

Promises 1 to 16 and their rules are [those of 0.7.0's run](trial-of-the-promises-on-60-machines.md#the-promises-and-the-rule-for-each), with H at 35 and 77. These are new:

| | Promise | It is broken if | Judge |
|---|---|---|---|
| 17 | Each call under a payment id runs once, however often it is signed | It runs twice or never, other calls run under the id, or the id's record is wrong | `load`, `judge.py` |
| 18 | Staged work is a cache, so damage to it changes no result | Any other rule fails on such a validator, or it exits | `judge.py`, `costs.py` |
| 19 | Staged work survives a restart and a power cut | A validator shows less after one than it had shown as saved | The injector's notes |

A fault must now meet a notice or a migration. `inject.py` has the victims and blocks.

## The run

The build was c46934bb, and [the procedure](../../docs/reference/wide-area.md) has the machines and the faults. There was one run, after two rehearsals with seven validators on one machine. No rule changed after it began.
**It had 5 million accounts, where 0.7.0's had 20 million.** In this build a fold of 20 million [outgrows 8 GiB of memory](where-the-time-goes.md#the-fold), and the disks that can lose power have 8 GiB for both trees. So the two runs' times cannot be compared.
Seeding took the hosts 18 to 26 s. They lost 5 to 26% of their busy time to other tenants, and 6% in the median.

## The verdicts

**No loss, fork, wrong answer, expiry, hang or crash was found. The check still fails, on the budget.** Rule 19 fired too, and is probably at fault itself.
Every fault met a notice or a migration, and `plant.py` caught all 35 errors in the real record. Where a cell has two counts, `load`'s is first.

| | Promise | Verdict |
|---|---|---|
| 1 | Nothing final is lost | Held for 3,190,884 and 8,010 calls |
| 2 | Durable before acknowledged | Held for all 180 answers, of which none was wrong. Each node showed its block with no peer, after 6 s in the median and 14 s at most. All 180 unsynced files were gone |
| 3 | Nothing is final without a quorum | Held |
| 4 | A resent payment runs | Held for every one. The checker's slowest took 75 s |
| 5, 6 | One root, and only the authorized code | Held |
| 7 | The budget | **Broken 105 times** of 8,469, or 133 with waits for staging. `load` counts 103, since it takes pauses off |
| 8 | Reads | Held for 955,240 and 189,245. `load` gave up 2,122 more after retrying them |
| 9, 10 | The offline migration, and each item once | Held. `verify` passed for both upgrades, and the final export equals the books |
| 11 | The largest account | Held: read and paid at the fold's H + 1 |
| 12 | Catches up before it answers | Held. Voting is judged by each node's own word |
| 13 | Caught up in time | Held by both judges, for 333 returns. An old disk took 16 s in the notice and 57 s in the fold, and an empty one 22 and 28 s |
| 14, 15 | Timestamps, feed and proofs | Held, with 346 proofs |
| 16 | Nothing needs a person | Held. No node exited or halted, and the newcomer took its seat at 121 |
| 17 | Payment ids | Held for half of `load`'s calls, and for the checker's 473 files, sent in 5,644 envelopes |
| 18 | Damaged staged work | Held for all 30 files. Twelve validators logged that a segment had changed, among them all five whose file had its time put back |
| 19 | Staged work survives | **Fired for 39 of 56 restarts.** See below |

v2 took blocks 35 to 41 and 61 s, with the power loss. The fold took blocks 77 to 134 and 463 s, with its ceiling and faults. A block took 931 ms in the median, and 2,265 ms at the 99th percentile.

### The overruns

| Validators | Blocks | Times | Worst |
|---|---|---|---|
| Region C, as it was cut off and replayed | 108 to 116 | 52 | 7,886 ms |
| Others, in the fold's backlog | 94 to 141 | 40 | 3,947 ms |
| Just after a power loss | 13, 36, 38 and 86 | 8 | 3,146 ms |
| Two machines, around the fold's H | 75 to 82 | 5 | 2,313 ms |

The first row is [the known issue of replays](../bugs/budget/replay-after-sample.md), as in 0.7.0's run, and the ledger's fitting in memory did not cure it. In the backlog a call took about 43 µs, so these hosts are below the minimum machine.
Another 28 times passed the budget only with a wait for staging: 16 at the fold's start, and 12 in region C's replay.

The backlogs of the first two power losses cleared in five and six blocks. The fold's lasted until the traffic stopped, with blocks of 22,000 to 31,000 calls against 20,000 offered. Finality's 99th percentile was 82 s in the worst ten blocks.

### Rule 19

Before the first power loss, 53 validators showed 9,999,753 to 9,999,779 saved items. In their first answer after it, each showed 9,999,753 or 9,999,754, and so did one that had shown 8.9 million.
The count follows the ledger, which was losing holds, and the rule did not allow for that. No validator lost a visible part of its work. The record lacks the ledger's size at that block, so it cannot prove that 9,999,754 was all.
The rule is unchanged. A better one would record `total_items` too, and compare what is not yet saved.

### Other findings

None of these was traced.

- **Three slots were lost without a fault.** Once the fold's ceiling was lifted, in a backlog, blocks 128, 130 and 132 each came 12 to 14 s after the one before. The logs say nothing of it.
- After the fold's power loss every validator was signing within 2 s of the network's return, but the next block took 18 s. After the other two it took 4 and 8 s.
- The newcomer's first block came 20 s after the one before, just after the split. A block took 17 s as the paused validators woke.
- 20 of the 60 validators held over 4 GiB, and the largest 4.7 GiB. [The manual](../../docs/operate/operations.md#the-machine) said to plan for 4 GiB in a fold with a long backlog.
- Five of the six validators with `staging_gib = 0` showed 35,218 saved items in v2's notice, after a restart. The manual says that they convert nothing then.
- If a restart is not in its list of faults, `load` can report that the node "lacked block 1" for minutes, which is misleading.

## Blocks of one second

Afterwards the same network changed to 1 s blocks, and ran 3,000 single transfers a second for two minutes with no fault, on the folded ledger. That was one try.
**It carried all 399,959 calls with no backlog and no lost slot.** The typical payment took 1.1 s, and the 99th percentile was 1.77 s. All outcomes and 120,000 reads were right.
But 82 of 7,680 block times passed the budget of 333 ms, and the worst took 459 ms. One validator's memory reached 5.2 GiB, perhaps as it served `load`'s snapshot.

## Mistakes in the test

- The power loss in v2's notice was meant to meet staging. It came 24 s after the upload, when all but one validator had finished. The kills in the fold's notice did meet the trial, before anything was saved.
- `plant.py` was mended twice, and no rule with it. In a rehearsal it planted a step back at H, where no counter precedes. After the run it copied another client's call, which the books cannot judge.
- In the first rehearsal one node stopped cleanly, as it does on a signal, though the test sent none. Other work shared that machine, and it did not happen again.

## Not tried

- 20 million accounts, or any ledger that outgrows its memory. Builds after c46934bb.
- A fold with everything converted before H, since its ceiling also limits that. `marrow-v4`, a return, a repair and a cancellation.
- Slow or full disks, one-way cuts, Byzantine validators, and a witness that loses power.
- A reboot of the kernel, a torn block, or a missing sync of a folder, which these power losses cannot show.
