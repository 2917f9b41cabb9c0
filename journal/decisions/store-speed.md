# Speed of the store

**Decision.** Keep the roots and the files as they are, and touch less memory on the way. A block's keys are
read in one descent, changed branches stay encoded, and the device starts writing before the sync. The profile
is now flat, so a further large gain needs a new disk format.

## The problem

On 2 cores, 19,800 calls and their commit took over a third of the processor time of a 1.5 s block, before any
item was swept. A block touches about 18,000 accounts. Each has a page and a branch record of its own, which
are read, hashed, counted and written.

## Method

The engine ran blocks of 19,800 Zipf calls on 20 million accounts, on 2 pinned cores, with fsync on and without
signatures. The store had been aged by 40 blocks, so the cleaner was at work. Every build gave the same root and
the same size on disk.

The machine's load average was between 60 and 350. One build's processor time varied by a third from run to run,
which is more than any single change gained. So builds ran side by side, and small changes were judged by their
share of a `perf` profile.

## Result

Medians, with the range in brackets. "First store" already has `get_many`, and the engine calls it.

| Measure | Runs | First store | Now |
|---|---|---|---|
| Calls alone: processor ms a block | 4 | 935 (830 to 1,045) | 863 (741 to 931) |
| Calls alone: commit, wall ms | 4 | 278 (176 to 377) | 198 (125 to 295) |
| With 1.17 million items swept: processor ms | 3 | 2,613 (2,600 to 2,657) | 2,518 (2,082 to 2,832) |
| With that sweep: commit, wall ms | 3 | 443 (421 to 648) | 459 (309 to 501) |
| With that sweep: peak memory | 3 | 858 MB | 786 MB |

Those runs came before the last two changes below. The store's own benchmark, with all of them, ran twice on
3 million accounts and 8 threads:

| Measure | First store | Now |
|---|---|---|
| Traffic: processor ms a block | 680, 518 | 460, 402 |
| Traffic: commit, wall ms | 99, 94 | 57, 74 |
| With 1.2 million items swept: processor ms | 1,370, 1,265 | 1,176, 1,046 |
| With that sweep: commit, wall ms | 276, 274 | 183, 225 |

## What was kept

| Change | Why | Evidence |
|---|---|---|
| `get_many` | Each key went down from the root alone, through the same locks and reference counts | Not separable from the noise |
| A branch in memory is its record, plus slots for the few children that changed | It was 14 decoded links of 104 bytes, and a commit went through them four times | Dropping, listing and encoding branches fell from 6% of the profile to 2% |
| A record is one allocation, and the cache is one map | A hit followed two maps and two pointers | Went in with the change above |
| `sync_file_range` after each large write | The device was idle while records were encoded | A sweep's commit took 347 and 347 ms, against 462 and 598 |
| A walk reads neighbouring pages at once | A header page is 700 bytes, so the system call cost more than the bytes | Four functions of the read path fell from 3.2% of the profile to 1.7% |
| A page is searched by its shared lengths | Each key was put together, then compared | The comparisons had been 0.7% of the profile |
| The virtual machine keeps its memories' addresses, and restores cards straight from the list | Three look-ups a call were 4.7% of a sweep | Converting and auditing an account fell from 375 to 335 ns |
| Pages are counted without making links | A page in both trees cancels out, so pages need no matching | Counting a sweep's records fell from 95 to 60 ms of wall time |
| Removed files from 8 MiB up are closed on another thread | Segments have about 32 MiB, under the old limit of 128 | About 130 ms of a sweep's block lay in dropping old trees. Not timed alone |

## What gained nothing

| Idea | Result |
|---|---|
| Keeping gas in a Wasm local, and writing it through to the global | 330 ns an account, against 318 |
| Forcing the host's call path inline | 332 ns, against 335 |
| Cards of 128 bytes | 335 ns, the same |
| Touching each line of a record before decoding it | No function's share of the profile moved |
| `POSIX_FADV_RANDOM` | 4,000 random reads of a file that was 30% evicted fetched 6 MB with it, and 6 to 8 MB without. Cold, both fetched 19 to 22 MB |
| Asking the allocator for huge pages | It already gets them for 97% of the heap |

## Wrong guesses

- **That decoding was the cost.** With the decoded links gone, much of their time moved to whatever touched the
  record first. A cache hit waits for four misses in a row: the lock, the map's control bytes, its slot and the record.
- **That the process's own memory was being zeroed.** The kernel spends between 0 and 18% of a run clearing pages,
  with the same build and the same peak memory. It appears to be the page cache for new segments, on a host that
  backs memory lazily. Only writing fewer bytes would cut it.

## Planted bugs

| Bug | A test that failed |
|---|---|
| Pages that were read at once are not checked | `a_flipped_byte_is_a_fault_and_never_a_wrong_answer` |
| Equal bytes count as the same child, though one has a slot | `any_fork_can_be_committed_at_any_time_and_all_stay_readable` |
| A branch reads all its children from the first child's commit | None at first. Now `a_branch_can_gather_pages_that_only_different_commits_can_read` |

## What was left

Whole pages and branch records were still rewritten: 56 MB a block for under 3 MB of changed items, and 30 to 60 MB more for
the cleaner. [patches.md](patches.md) goes on from there.
