# Bugs found by faults on real processes

No run has shown a wrong answer, a second root or a reverted block. The bugs were in time and in admission, which the
simulation models least: it has no CPU time, and its clients do not time out and resend.

## In the node

| Seen | Cause | Fix | Test |
|---|---|---|---|
| After `kill-all` at H, block H took 400 to 500 ms more than its work | At a start, a node compiled the code in force and the converters, but not the authorized code. The background trial began only once it had caught up, and lost the race with H | `State::compile_ahead`, before the node joins | `a_node_that_starts_just_before_the_enactment_leaves_no_compiling_to_that_block` |
| Four nodes restarted with clocks 30 s behind finalized nothing for 30 s, and went stale | A node bounds its clock by the last finalized stamp, but set that bound only when it committed a block. After a restart of all, nobody could. An hour behind would have been an hour's outage | The bound starts from the stored block | `the_cluster_comes_back_with_its_clocks_an_hour_behind` |
| 237,681 of 1.9 million transactions were accepted and expired. The run ended in empty blocks while 80,000 waited | See below | `Queue::front` | `a_resend_that_runs_through_another_node_does_not_put_the_backlog_to_rest` |
| On 2 cores, the block after a `kill-all` took 577 ms of 333 | The leader sized a backlog's block before it had measured anything | The first block after a start is small | `the_backlog_after_a_restart_waits_until_one_block_has_been_timed` |

### Accepted, and then expired

The run had 6 s blocks and 3,000 transfers a second, on a machine that other work had slowed to about half of that. So
the backlog from the first stalls never cleared. The pool should have refused what it could not run in time.
It had 300,000 accounts. Finality returned in 0.5 to 0.8 block times, and nodes caught up at 3.6 to 5.1 times the chain's speed.
But a dead leader delayed a block by 12 to 44 s, against 0.6 to 0.7 s at 300 transfers a second.

A node cannot see why a block left a transaction out. It reasoned that leaders keep its order, so whatever arrived before
the newest one that ran must have been set aside. Such a transaction rests for up to 8 blocks, and no longer counts as
backlog. But a client that times out sends the same bytes to a second node. There they are new, and they run early through
the first. One such resend marked that node's whole backlog, which switched off admission control when it mattered most.

| Option | Why not |
|---|---|
| Infer nothing from a busy block | A block that a deadline cut short does not look busy. And one heavy call would keep a busy node congested until it led |
| Infer only while items are parked | The same heavy call |
| Have blocks name what they set aside | A change of format, and a leader's word that nobody can check |
| **Count one that ran only if no more were left out before it than ran** | Chosen. A stray resend is outnumbered |

While items are parked the old rule stands, since any number of calls may wait on them. So overload, resends and a parked
item together can still expire accepted transactions. The cause was read from the code and the empty blocks, and is
reproduced in the test. That build also lacked the refusal of late retries, so the count is not this bug's alone.

Two overloaded runs after the fix (6,000 transfers a second, 1 s blocks) still lost 32,370 of 540,518 and 7,938 of 915,469. We traced the second: every one was accepted within 20 s
of a `kill-all`, died with its pool, and was refused on each resend. None expired in a pool. The judge counts them as
lost, and we left it that strict. A pool on disk would save them, at the price of a synced write before each 202.

## In the checks

| Seen | Cause | Fix |
|---|---|---|
| A node that served from a restored disk at once broke no first promise | The load's watcher waits a second for its block, and the node caught up inside that second | `chaos` asks a returning node every 25 ms, and compares with what it had shown |
| A node paused in block 41 was blamed for 4.9 s on block 40 | Another node had shown block 40 while this one was still committing it | An absence starts at the latest final block |
| After `kill-all`, a first block that was slow on every node would have passed | Every node counted as away, so the excuse covered a bug like the first above | A block is excused on at most f nodes |
| Faults aimed at H landed one block late | Their random delay ran from when the tip was seen, and a late block is followed by an early one | It runs from the stamp |

## Landing every fault before the finish

A recovery takes from 1 to 160 s, so no fixed ceiling suits both a fast and a busy machine. Pausing the sweep would have
had faults hit a migration that was not moving. Braking during a fault needs a quorum just when there may be none. So the
operators set the pace before each fault, to the distance to the next target over 30 blocks and 40 s.

## The runs

Unless stated, these runs are of version 0.1.0 or earlier, on a 32-core AMD EPYC virtual machine that **other work kept at a
load average of 50 to 175**. Nearly every run there broke promise 4 on the budget, and none gave a wrong answer.

Seven runs of the whole list, with 4 to 10 validators, 100 to 300 transfers a second and blocks of 0.2 to 1 s, had 98
faults. Promises 1, 2, 3 and 5 held in each.

| Goal | 1 s blocks, three default runs on 2 quiet cores | 0.2 to 0.5 s blocks |
|---|---|---|
| Finality within 3 block times of a quorum's return | 3.3 to 4.5 at worst | 1.7 to 3.6 at worst |
| Catching up at 3 times the chain's speed | 3.1 to 3.5 at worst | 1.2 to 2.5 at worst |
| A dead leader delays a block by 3 s at most | 0.6 s | 0.5 to 0.7 s |

A node needs 1 to 2 s to start, whatever the block time, so short blocks miss the first two goals. In 16 default runs
on idle 2-core machines (0b12b46 and 83ea78c), no block passed its 333 ms without a fault to explain it, but the slowest took 330.

`chaos --soak 5200 --accounts 500000 --block-time 200ms` ran on an idle 8-core machine, at commit 81a1a49: 5,246 blocks of migration in 19 minutes, with 72 faults and
424,851 transactions. It ended at the offline root with nothing lost or wrong, and **failed on the budget**: 219 blocks passed
its 66 ms, 134 of them only on a stopped or lagging node. The slowest took 139 ms.

| Tenth | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Peak memory so far, MB | 469 | 469 | 492 | 492 | 494 | 499 | 499 | 515 | 515 | 515 |
| ns for a unit of weight | 5.6 | 6.2 | 6.0 | 6.5 | 6.6 | 7.0 | 6.3 | 6.1 | 6.6 | 6.5 |
| State and history, MB | 108 | 120 | 138 | 147 | 161 | 172 | 180 | 197 | 211 | 223 |

Full disks and wrong clocks need privileges or a preloaded library, so `chaos` leaves them out. Each was tried on a devnet
in mid-migration, and ended at the offline root. With homes on 250 MB filesystems, one full disk and then three cost no
transaction and gave no wrong answer. With libfaketime and no traffic, the chain went on with one clock 30 s ahead and
another 30 s behind.

## Bugs planted in the node

| Planted bug | `--faults` | Result |
|---|---|---|
| A node serves as soon as it has opened its disk | `restore` | 1 broken: it served block 2 after it had shown block 23 |
| One node shows another root for one block | `kill` | 2 broken |
| Every node enacts one block early | `kill` | 3 broken, and 5 with it |
| A node is never stale | `split` | 4 broken: it still served after 16 s |
| Pages are not checked against their hash | `damage` | Recovery failed: the node could not reproduce a block, and halted |
| The sweep flips a bit in one account of 256 | `kill` | 5 broken, and 4 with it |

## Left as it is

- A leader whose clock is ahead loses every turn. At 1 s blocks, one of four 30 s ahead halved the chain's speed. It was
  [cured later](../decisions/pace.md#a-clock-that-is-ahead).
- A bit flipped in each consensus file kept a node out for 25 to 50 s, while it restarted and then dropped its votes.
- The consensus library flushes the whole filesystem at a start. On a shared disk, that can slow the others' commits.
