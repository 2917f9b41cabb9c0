# A trial of the promises, with tiles and reservations

The store of headers, the executor, the pace, the pool, the sweep and the trial were all replaced at once. A model that wrote none of that code listed the promises, recorded what clients sent and got while nodes failed, and checked the record against each.
**It found no loss, wrong answer, fork, crash or hang.** Two runs failed a check, and both are traced below.

## The method

Four validators with witnesses and two followers ran as real processes on four shared cores, with blocks of about 500 ms. Each node had a file system of its own, so a power cut dropped unsynced writes.
The checker keeps its own books, and was not changed. It judges outcomes, reads, proofs, statements, the feed, each 202 and the final export. Every run ends with `verify`.

A *roll* begins on 0.8.0, and updates one node at a time in mid-migration. The first validator is emptied, and syncs from 0.8.0 alone. The last is emptied while it still runs 0.8.0, and syncs from this build alone. One goes back, by emptying its state.
The others are killed, or lose power, just after they begin to write at their first start, again and again until the store has format 5.

| Seed | Build | Run | Outcomes checked | Kills before format 5 | Result |
|---|---|---|---|---|---|
| 9102 | 928fefb5 | v1 to v4.1 with two returns, and a fault at and after each H | 26,753 | | Held |
| 9100 | 928fefb5 | A roll in the migration to v2, 60,000 accounts | 9,455 | 3 | Held |
| 9103 | 928fefb5 | A roll in the fold, 100,000 accounts | 12,644 | 11 | Held |
| 9104 | 928fefb5 | A roll in the migration to v2, 300,000 accounts, nearly four times the traffic, a flood | 55,376 | 10 | Failed the rule on floods |
| 9110 | b2386745 | As 9102, with faulty conversions, parked items and a repair | 32,785 | | Held |
| 9111 | b2386745 | A roll in the fold with an archive, and restores from 0.8.0's snapshot | 9,239 | 3 | Failed the check of one archive |

Every roll reached protocol 6 by itself in mid-migration, finished, and passed `verify`. With 370 MiB of free disk a validator kept its old format and voted. With 480 MiB a small store was converted.
Two more runs were stopped in their first 70 s, when the newer build came.

## The two failures

**2,192 of 3,452 calls waited over three blocks beside a flood.** The fault cuts blocks to an eighth, or about 220 calls. The other members sent about 200 a block themselves, and a burst of 2,000 just before the cut.
The flooder had 4,700 calls waiting, and got 3 to 25 places a block. So the backlog was the others' own, and the promise covers only their usual volume. No accepted call expired for it. At the usual traffic the rule held for all 743 calls.

**`snapshot status` refused the archive of the fold,** as "cut short". The roll had updated the archiving follower in that migration, which the changelog's steps say not to do. 0.8.0 had begun the folder, and such folders no longer grow.
A second run of that seed, made to read the message, failed alike. The archive of blocks was whole, and restores from it worked.

## Accepted calls that never ran

In the six runs 452 calls with a 202 never ran. For 320 the node was stopped, for 50 it was paused or cut off, for 80 the key was revoked, and one was held. The manual did not name pauses, partitions or revoked keys, and now does.
The last got its 202 from a validator that was waking from a pause, when the chain had already reached the call's expiry. The checker excuses that near a fault, but a node that lags can so give a 202 that it cannot keep.

## Not checked

- The budget, since the cores were shared. 46 of 14,684 timings of a block passed it, 38 of them in seed 9104.
- Lying validators, the sweep's speed, the order of a backlog, and more than four validators.
- A store that takes seconds to convert, or whose tiles do not fit in memory.
- A roll without a ceiling on the sweep. Each had one, so that the migration would outlast it.
