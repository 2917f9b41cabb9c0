# Patches, and states larger than memory

**Decision.** A page that changes little stays where it is, and its parent's record holds the difference. That is format 2. No
root changes. [docs/storage.md](../../docs/internals/storage.md) has the format and the current figures.

## The problem

On two cloud cores a block's payments left the sweep nothing. They changed under 3 MB of items and wrote 56 MB. Each rewritten page
also left a hole in a file of cold pages, so the cleaner wrote up to 60 MB more, and the disk still peaked at 1.45 times the live size.

Those machines hand idle memory back to their host after two seconds. We timed plain writes of 128 MiB on one, three times each:

| Write, with its sync | Wall ms | Processor ms |
|---|---|---|
| To a new file, after a pause | 365 to 463 | 322 to 422 |
| Over the same file, in the page cache | 48 to 62 | 19 to 32 |
| To a new file, past the page cache | 52 to 57 | 8 to 13 |

A benchmark that runs blocks back to back never sees the first row. Ours now pauses.

## The options

Only the first was built. The others' figures are estimates, for 22,000 touched headers in 3 million pages, under 260,000 lowest
branch records and 12,000 above those.

| Option | MB a block | Why or why not |
|---|---|---|
| **A page's patch inside its parent** | 27 estimated; 30 measured, 34 with the cleaner | The parent is written anyway. No further read, and files of cold pages get no holes |
| Patch records of their own, for branches too | 12 | A second read for each patched record. Reads already cost more than writes |
| A log of changed items, with changed nodes held in memory and written in slices | 15 | A restart must hash some 350,000 items again, with two random reads each. Forks and read-only opens each need the log too. It saves no read and no hash |
| Commit every tenth block, and replay history at a restart | 40 | Few pages are touched twice in ten blocks, and the replay takes up to 20 s |
| Inner hashes in branch records | 6 more | About 4 hashes a record where we do 13. That is 35 to 50 ms of 570, less 15 for the bytes. A sweep would lose them, or write them all |

Patches are differences of bytes, not lists of items. A balance costs about 14 bytes that way, and an item 110.

## What each step gained

The store's benchmark on one 2-core cloud machine: 20 million accounts, `run DIR 10 1600000 4`, one run each. Medians in ms.
The same build varies by a tenth or more from run to run, so the last two rows are a tie.

| Build | Traffic, before / after the sweep | Its commit | With 1.6 million items swept | Its commit | Peak disk |
|---|---|---|---|---|---|
| Format 1 | 487 / 431 | 226 / 140 | 992 | 402 | 5.62 GB |
| Patches, branches edited undecoded, a cache of small sets | 399 / 296 | 146 / 65 | 930 | 374 | 5.28 GB |
| A cleaning round for branches; a dead file's page cache is freed before the commit writes | 396 / 332 | 139 / 104 | 896 | 282 | 4.82 GB |
| Reads that do not wait; swept entries pass through the page cache | 421 / 361 | 157 / 99 | 803 | 292 | 4.82 GB |

Ten blocks are too few for format 1's cleaner to reach its pace. In runs of 20 blocks without pauses, traffic after the sweep went from 99 MB
and 953 ms of processor time to 33 MB and 453 ms, on a development machine whose load differed between the two.

**We aimed at 250 ms of wall time for the traffic, and got 320 to 350.** The profile is flat again. SHA-256 is a fifth, and most of the rest waits
for memory: each of 50,000 records is fetched to be read, then to be edited, and a branch once more to be written.

## Larger than memory

| Measure, on 8 cores with cold caches | Before | After |
|---|---|---|
| A block's reads among 120 million headers, under a limit of 4.4 GiB: median ms, two runs | 264, 336 | 159, 179 |
| The same: worst ms | 769, 574 | 279, 302 |
| Marrow's holds, 5.8 GB under a limit of 2.8 GiB: MB swept in 0.6 s | 630 to 1,110 (three runs) | 810 to 890; 1,150 to 1,260 (two runs) |
| The same: commit, ms a GB | 270 to 350 | 270 to 530 |

The sweep of holds gained nothing that we can tell from the machine's drift. Its workers had taken one page at a time and now take a branch
record, and it keeps 6.5 cores busy where it kept 5.3. Under a memory limit the kernel already reuses the page cache. We kept the change because
a stream of 2 GB a block would otherwise compete with the headers for memory. That effect is reasoned, not measured.

Writing pages while the sweep goes on was not built. It would hide about 350 ms in each block of holds, which is some 8% of Marrow's
migration. But the steps that a leader leaves out would lie dead among cold pages, where the cleaner is at its dearest.

## Marrow's density, live

750,000 accounts had taken 37 blocks. Now 700,000 took 22 and 26, and 1.4 million took 39 and 61. [earlier-runs.md](../runs/earlier-runs.md#marrows-size-on-separate-machines)
has the runs. The gain is not the store's alone: execution and the pace changed too.

The run of 61 blocks came half an hour after that of 39, on the same machines and a later commit. One validator then took 17 to 29 ms for a
step of headers, and another 12 to 16. The faster one threw away up to 800 ms of steps in a block. We put
the difference down to that machine's host, but did not run the two commits alternately.

## Wrong guesses

- **That fewer bytes would halve the time.** Writes fell by half and the commit with them, but editing hardly moved.
- **That a sweep frees every old file.** A page whose only old item had been converted by a patch was passed over, and kept its whole file. A live run
  on 10 GB peaked at 13.1 GB, and stood at 12.1 GB at its end. The sweep now writes every patched page that it passes, and the same run peaked at 11.0 and ended at 10.5.
- **That a page's hash covers its base.** It says nothing of the bytes that the patch drops, and an older tree reads those from the same cached
  record. So a patch starts with the base's checksum.
- **That waiting for each written run is cheap.** On two threads the device idled, and a commit took 1 ms a MB. Twelve runs are now under way.

## Planted bugs

| Bug | A test that failed |
|---|---|
| A base's checksum is not checked | `damage_under_a_patch_never_reaches_a_tree_without_that_patch` |
| A range's top keeps its patch | `a_patched_page_can_become_the_whole_range` |
| Writing a location drops the mark of its patch | `any_fork_can_be_committed_at_any_time_and_all_stay_readable` |
| Files of branch records are not synced | `power_loss_at_every_write_keeps_every_acknowledged_commit` |
| A branch that has shrunk keeps its shape | The same |
| A branch with a rewritten page counts as only patched | `small_changes_write_no_page_and_large_ones_do` |
| A patched branch is counted against a record that it did not come from | None at first. Now `a_patched_fork_can_follow_a_sibling_that_wrote_the_page` |
| A read that did not wait is not checked | `a_flipped_byte_is_a_fault_and_never_a_wrong_answer` |
| A search that was put off is dropped | `reads_agree_with_the_model` |
| The round for branches never runs | `the_cleaner_keeps_up_with_steady_traffic` |

With patches, that last test's 60 updates a block fell short of its own check that it needs a cleaner: 281% without one, where it asked for 300%.
So it also runs 120, under the old limits, and holds 60 to 140%. The disk peaks at 137% and 147%. Both catch a round that never runs.
Only the 140% catches a round for pages at a quarter of its pace.
