# A trial of the promises, with saved staging and the splice

Validators now convert the ledger during the notice, keep that work across kills, and adopt it in one splice. A stale tree has sound hashes, so it could finalize an old balance on every validator at once.
A model that wrote none of that code listed the promises, recorded what clients sent and got while nodes failed, and checked the record. **It found no lost final payment, wrong answer, fork, crash or hang.** Three runs failed the rule on accepted calls, and are traced below.

## The promises

| Promise | Check |
|---|---|
| A final transaction is never lost, reverted or run twice | Every outcome and posting against the checker's own books, and results read again later |
| All nodes have one state | Every node's header at every height |
| The authorized module runs from exactly H | Each block's code hash |
| A read is right, or refused so that it can be retried | Queries, proofs, indexes, sums, statements and the feed against the books |
| The result equals a one-shot migration | `verify` from the genesis, the counters, and an export after each upgrade against the books |
| A node with an old disk catches up before it answers | The heights of its first answers |
| Staged work is a cache: losing or damaging it costs only that work | All of the above, and no process ends by itself |
| A cancellation frees staged work | The status and the index afterwards, read by hand |
| A call with a 202 runs, unless its node stops | Each one that never ran is traced to a fault |

## The method

Four validators with witnesses and two followers ran as real processes on a busy machine, with blocks of 600 ms. Each node had its own file system, so a power cut dropped unsynced writes. The checker is that of [the trial with tiles](trial-of-the-promises-with-tiles.md), unchanged.
Each run goes from v1 through v2 and the fold to v4. Faults fell in the notice, within three blocks of H, and in the migration if it lasted long enough:

- Kills, power cuts, pauses, partitions, full disks, and disks from earlier in the notice.
- The index `staged` deleted, cut short, flipped, taken from another validator, or put back from earlier with its segments, also from an earlier upgrade.
- Staged segments deleted, cut short or flipped, while the node ran or was stopped. Before H that hit every validator that had any, so that a wrong result could get a quorum.
- `staging_gib = 0` on some validators, and changed in the notice. A cancellation, and the same module again.

| Seed | Build | Run | Calls checked | Result |
|---|---|---|---|---|
| 9301 | Before the splice | 40,000 accounts | 17,727 | Failed the rule on accepted calls |
| 9302 | Before the splice | With a provisional v2 and its return | 39,807 | Failed the rule on accepted calls |
| 9304 | Before the splice | From 0.8.0, updated in mid-migration, and then raised to protocol 6 | 35,300 | Held |
| 9305 | With the splice | 120,000 accounts, twice the traffic, no ceilings | 58,996 | Held |
| 9306 | With the splice | An untried v2 that parks 26 accounts, and its repair | 23,511 | Held |
| 9308 | With the splice | As 9304 | 17,320 | Held |
| 9310 | With the splice | As 9302 | 29,697 | Failed the rule on accepted calls |

`verify` passed in every run.

## What failed

**29 calls with a 202 never ran, and the checker could not say why.** Each was only in the memory of a node that then stopped, which the manual allows.
In seed 9301, four were taken by a validator as it was cut off, and it was killed 2.5 s after the cut healed. In seed 9302, 13 were with a validator that restarted itself on a full disk, which the record does not list as a stop. A follower took the last one a second before all validators were killed.
In seed 9310, 11 were taken by a validator and a follower just as their disks were filled. The validator halted at that block and restarted, and two more of its calls ran ten blocks late.

**The status called work saved that was not.** Before the splice, v4 under a ceiling showed all staged items as `saved_items`, with no index on disk, because stretches with many cells were left out of it. With the splice the index is there.

## Not checked

- The budget, since the cores were shared. 97 of 16,320 timings of a block passed it.
- Builds after 0e449a58, but for one more run on 74eebe62, with seed 9312. It held, and `verify` passed.
- Envelopes and payment ids, lying validators, more than four validators, and a witness that loses its memory.
- An account that is parked in the fold. Seed 9306 used a faulty fold, but no hold triggered it.
- A ledger that does not fit in memory, or a `staging_gib` that holds only part of the work.
- A flipped bit that leaves the file's time as it was, beyond one case on one validator.
