# A trial of fewer syncs, sync in place, the archive and the block time

A model that wrote none of the code made this trial, on ada4027d. It read the changes, ran real nodes, and compared the tests with their forms in 843c932b.

## Under faults

Four validators with remote witnesses and one archiving follower each had an ext4 disk that could lose its unsynced writes. All pruned as much as they could.
Each of two runs went through `marrow-v2` and the fold to `marrow-v3`, and changed the block time from 500 ms to 250, 700 and 250 ms in mid-migration, with a fault at each change.
Together they had 10 power cuts and 4 kills of all nodes, 4 pauses of two validators, 2 empty and 2 old disks, and 12 downloads that a kill or a power cut interrupted.
A checker with a ledger of its own judged every answer. Its new checks caught five planted errors of five.

| Promise | Evidence that it held |
|---|---|
| No final block is lost, no read is wrong, and every node comes back unattended | 13,048 calls, 12,131 reads, 6,877 headers and two whole exports |
| A long-lived transaction runs once and within its life, and `/v1/outcome` is right on any node | 2,613 ran, 133 repeats came over 100 blocks later, and 3,040 outcomes were read |
| The block time changes at its height | In each of the eight stretches, the least and the median gap between timestamps were the block time |
| The archive gives the same feed, passes `archive check` and `verify`, and restores a node that then serves | Both runs, with 12,000 calls compared |
| A bad archive is refused, and a refused restore changes nothing | Ten slips with files and paths, each given to all three commands, and seven with heights, ids and homes |

## What broke

1. [A power cut could bring back a commit whose segment was gone](../bugs/storage/outdated-latest-manifest.md). That is fixed.
2. `verify --archive` exited with 4, where the manual says 3, if the archive was empty or its last file or chain file was bad. It now opens those first.
3. A restore from an archive does not resume. After a kill, the same command is refused, and with `--discard-newer` it starts again. That is open.
4. `verify` words a bad file as a peer's "false answer", and an archive that ends before the snapshot as "no upgrade was enacted". Both fail, as they should.

It did not try a bucket, indexes or sums under power cuts, a state over a few MB, a full disk, two followers on one archive, or a roll from 0.6.0.

## The changed tests

| Test or checker | Listed | Verdict |
|---|---|---|
| The two under [postings](../changed-tests/replaced-tests-postings.md) | Yes | As strict. The correction's test demands that postings are present, and does not read them |
| The two under [state sync](../changed-tests/replaced-tests-sync.md) | Yes | As strict together, with the same seed and faults |
| The tools' [memory](../changed-tests/replaced-tests-tools.md) | Yes | Stricter. It still measures `migrate` alone, though the row that it closed named all the tools |
| `a_shortage_of_votes_disk_or_memory_fails` | Yes | Its limit fell with the demand for space, on purpose |
| The wrong inverse, the repair's test, the `returns` checker and the guide | [In the bug's file](../bugs/corrections/return-changed-an-owner.md) | As strict or stricter, but for the guide's example, which is gone |
| The rehearsal of an inverse that garbles | The same | **Weaker.** It showed that `rehearse` reports an answer that a return changes. The trial found no test that shows this now, yet the manual relies on it for mistakes that cancel |
| `a_lossless_inverse_refuses_what_the_conversion_would_not_restore` | **No** | Deleted with its unreleased function. The host now makes that check |
| The simulator's `code` checker | **No** | **Weaker once a change of block time is authorized:** it takes the lock height, and whether the upgrade was accepted, from the chain. It adds bounds in milliseconds, but holds every upgrade only to a repair's notice. Other runs are judged as before |
| Its `counters` and `answers` checkers | **No** | Each has a new excuse: cells that the chain says it is filing, and waiting reads of layout 3 in the family with schedules. Earlier families meet neither |
| The judge of `load` | **No** | It follows an unknown call by its postings, and a later difference in those accounts fails as unchecked |
| The timekeeper and the `pace` checker | **No** | As strict, with the budget of each height |
| The store's random edits, its later format, and the pinned bytes of the way back | **No** | As strict. The edits cover a fourth range, so their seeds draw other histories. The new tail of the pinned record is computed, and not pinned |
| The routes' test, the client's planted bugs, and the followers and ceremony of the outside tests | **No** | As strict. Three new routes answer 410, and the tests' nodes now open their API |
| The fuzz target for transactions | **No** | It compares encoded bytes in place of fields |
| The weight of a step in the engine's `block_times.rs` | **No** | As strict. It pins the larger steps of a859f78e |

The other edits follow changed signatures, or only add checks. The simulator's checkers have since been [made strict again](../changed-tests/replaced-tests-seeds.md).

## The two rows of Loss

**A wrong inverse is closed.** Every call's write goes through the one check, a correction is refused meanwhile, and a write must convert back to its own bytes. A conversion and an inverse with the same mistake still pass, as the manual says.

**Homes made from their keys no longer fork by default.** The project's test copies homes without `witness.json`, so the trial made four with `ceremony join`. After a recovery with `--accept-loss` none voted or served, until each got `--last-witness-is-gone`.
If a quorum gives that word falsely, the fork remains, and the renamed test still shows it. So the row became a stated limit. A backup from before a move also needs no word, by the code and the manual; the trial did not run that.
