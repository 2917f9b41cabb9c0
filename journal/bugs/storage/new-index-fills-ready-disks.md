# Disks that passed every check filled in a migration

**Found by** models that tested 0.9.0 from outside, with the scripts `new-index-fills-every-disk`, `new-index-fills-ready-disks` and `ready-audit-follower-halts-at-upgrade`. Row L13 of the known bugs is the same symptom, and B6 of the design review came from reading.

**How it showed.** All validators reported ready for an upgrade that builds an index, and then halted together with "No space left on device". They stayed halted, though their disks held dead staged files. A follower with `for_audits` passed `node ready`, and halted over its copy at H.

| Cause | Fix |
|---|---|
| The sample counted no cells, and nothing of a fold's large accounts. It took the first items after 256 keys, so an account with half of all entries had one place in it | It is even over the items, and counts cells and large accounts |
| Readiness, `node ready`, the stager and the manual each had a formula, and `rehearse` had none | All ask `MigrationRoom`. `node ready` tries the module on the home's own state, and fails if it cannot |
| Old files went only with a checkpoint that ran beside the next blocks, and the previous state kept them open for peers. So several chunks could be there in both forms | A node with less room than two chunks makes a checkpoint with each block of a migration, and offers no earlier state |
| The stager wrote what a block owed until the disk had no byte left, even for the history | It leaves 32 to 128 MiB. The block then converts for itself |
| The count of a new index let go of the ledger before H only when no stretch was due | On a short disk the count goes first, and the stager gives up all its work rather than hold old files |
| Nothing could take room from staging | A commit empties staged files that no commit has used |
| A start on a full disk freed nothing unless an index of saved work existed | It removes every file that no commit uses, before it writes anything |
| The audit's copy was made without a look at the disk, and its failure halted the follower | It is skipped and cleared, and the base gives it later. The stager leaves room for it |

The options are in [the decision](../../decisions/room-and-leases.md).

**A wrong guess.** My first sum added the 64 MiB that a start needs to one block's chunk. It asked for about 216 MiB of the 196 that `comparison-fills-ready-disks` gives, so that upgrade lapsed. A start gives up the block that was under way, so the two overlap.

**Found by the new seeds.** With just the room that readiness asks for, a sweep took one step a block, since the stager worked ahead only with 512 MiB free. It now always stages one block's chunk, which that room includes.

**Tests.** `engine/tests/engine/staging/disk.rs`, `state/tests/suite/losses.rs`, `sim/tests/nodes/staging/disks.rs`, `a_disk_that_is_short_in_a_migration_keeps_no_file_of_an_earlier_state`, `a_copy_that_fails_at_h_stops_no_block_and_is_made_later`, and the seeds of `no_node_halts_with_just_the_room_that_readiness_asks_for`.

**Cost.** Validators ask for more: 806 MiB in place of 85 for five indexes on 700,000 accounts, where the state then grows by 252 MiB. `node ready` compiles the module and converts up to 8,192 items. On a short disk each block of a migration waits for a checkpoint, which was not timed.

**What remains.** The growth is a sample's. A module that enlarges only a few rare records by very much can still exceed it, and so can the payments of a long migration.
