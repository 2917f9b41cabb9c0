# Staging ahead of the cursor

**Decision.** Each validator converts, hashes and writes pages in its idle time, and a block's steps adopt them. The rule of a step is unchanged,
so staging changes no root under either protocol. [migration.md](../../docs/concepts/migration.md#staging) has the rules and the current figures.

## The problem

0.4.0 took 1,350 s for 40 million items on 60 two-core validators. The sweep got only what the slowest had left of its budget, and the
machines were three quarters idle. The first run with staging took 78 s on 60 such machines.

## The method

Figures are medians of three runs of [`upgrade_blocks`](../../experiments/staging): one engine, 19,800 standard calls a block, synced commits, a warm page
cache, and no signatures or network. The 32-core AMD EPYC virtual machine ran nothing but up to three such engines on two cores each.
`standin` had 20 million accounts. Runs on a shared machine gave the same header hashes staged and unstaged.

## Staging, or sweeping through the idle time

| `standin` to v2 | Staged | Through the idle time |
|---|---|---|
| Blocks from H to F | 8 | 6 |
| Slowest block | 0.73 s | 4.0 s |
| Core-ns an item: stager, steps, calls and commits | 861, 24, 153 | 0, 769, 179 |
| Peak memory | 0.78 GB | 1.75 GB |

Sweeping is faster on one engine: it has no bound on lookahead, starts in block H, and takes 9% less processor time in all. It lost
because all of it is the block's work. Every validator would pass its budget, and one that stalls for a second would delay finality.

So most of the gain comes from moving work, not from doing less. The blocks' share fell from 948 to 177 core-ns an item, and the whole process's rose from 948 to 1,038.

## How a step adopts

| Option | Result |
|---|---|
| A table of subtrees, each with its sums | The first spike. It converted 8% of the items again at the steps' edges, and had no place for a fold's entries |
| **Spans of keys, with sums for every 1/256 of a step** | Chosen. An entry's key starts with its header's, so one span serves both tries |
| Rebuild the group at a step's edge | The first version. Only weighing it, with its pages cached, took a fold's steps from 75 to 55 core-ns an item. On a shared machine it had seemed to halve them |
| A log of each block's writes, in place of comparing trees | Not built. It must follow forks, and a comparison needs no trust |
| Checksum staged files before adopting | Not built. It would read Marrow's chunks from disk a second time. Lengths and modification times are checked, and pages when they are read |
| Reuse staged small accounts on access | Not built. At most a fifth are staged, and converting is 3% of a fold's block: [the cost is the page of entries](fold.md#the-profile). Giants are staged first instead |

We planted nine bugs in adoption. The property test caught seven. One changes no result, and one got a test of its own.

Evicting swept entries from the page cache was a mistake for small stores. On separate machines a step then waited 3 to 6 ms for the pages at its edges.

## What an item costs

| Core-ns an item in the stager | First version | Now |
|---|---|---|
| `standin` to v2 | 1,242 | 861 |
| The fold to v3 | 2,615 | 2,585 |

The goal was 500, and is missed. These are the changes between the columns:

| Change | By itself |
|---|---|
| **A loop in Wasm that resets the instance and makes the next call** | An item's three calls fell from 345 to 233 ns, as the best of 16 runs on a shared machine. Each call still starts from a fresh memory |
| **Check the gas only in loops and before calls** | 0 to 10% of a call. Gas and outcomes were equal on 16,000 random calls, of which 1,334 ran out |
| **Hash sixteen pages at a time** | Hashing fell from 11% to 8% of the profile |
| A fold's entries in one buffer | No gain that the idle machine shows |

Wasm is now 37% of a sweep's profile, and a third of that is the reset. A fold spends about 58% in its single calls. What is left to try is smaller cards,
and less work in the SDK, which would change every module's hash.

## Keeping both cores busy

The stager used only 80% of two cores. It converted a stretch on both, and then cut it out, placed it, wrote it and waited for the device mostly on one.
Now it converts the next stretch meanwhile. That alone, with `upgrade_blocks` on 10 million accounts and two separate 2-core machines, twice on each, alternately:

| 20 million items | Wall time of staging | Core-ns an item | Cores in use |
|---|---|---|---|
| One after the other | 13.4 to 15.0 s | 1,103 to 1,214 | 80 to 84% |
| **Side by side** | 10.5 to 11.9 s | 982 to 1,106 | 93 to 94% |

Both were incremental builds, which run about a tenth slower. The stretch that was converted ahead is thrown away at each commit, which wastes about 70 ms a slot.

A tenth of what is left is the kernel clearing new page cache, on hosts that take freed memory back. Freeing the old files' pages only just before
new ones are written might save two thirds of that. It was not built.

## The allowance

The heaviest block must fit a slot on the median machine with nothing staged. Here it takes 3.9 s, and 3.8 s in a fold. We first allowed two and a half block weights.
The median of the 60 machines staged headers at about 1.5 ns for a unit of weight, which projects that to over 7 s. Two block weights project to about 6 s there.

An allowance that is wholly apart from the calls' weight gives the same heaviest block. It lost because it would hold Marrow's headers for 2.2 hours, and not 1.3.

## Patches for bulk

| 400,000 `marrow` accounts to v2, 2.9 GB, 8 cores | Patches | Whole pages |
|---|---|---|
| Written from H to F | 246 MB | 2,955 MB |
| Stager, core-ns an item | 4,068 | 5,394 |
| Disk at F | 3,083 MB | 2,988 MB |
| A block's calls after F | 133 ms | 111 ms |
| Its commit, and the bytes in it | 13 ms, 16 MB | 8 ms, 7 MB |

Patches won. They leave the cleaner 3% more, from the pages that split, and later blocks write twice the bytes, since branch records carry the patches.

## Marrow, projected

With the padded conversion, 100,000, 200,000 and 400,000 accounts took the stager about 150, 157 and 166 core-µs each. Accounts and bytes scale alike to Marrow.
The largest gives 49 minutes of 6.8 cores, so weight and disk bind first. Its headers weigh 179,000 each, which is 767 of the heaviest blocks, or 77 minutes.
The holds then take what the disk needs, at 80% of one rate for reads and writes.

| Disk | Patches | Whole pages |
|---|---|---|
| 1 GB/s | 1.6 h | 1.9 h |
| 250 MB/s | 2.6 h | 3.8 h |

All three sizes fitted in memory, and had one engine. A higher block weight would shorten the headers to about 40 minutes, and lengthen the heaviest block in proportion.

## Its bounds in 0.7.0

| Bound on staged work, unless a block waits for it | Value |
|---|---|
| Ahead of the cursor | Two slots of the node's own staging, or three blocks at the allowance or the ceiling if that is less |
| On disk | A fifth of the ledger's size, or 2 GiB if that is more. In a fold, large accounts can add as much again |
| Free space | It stops while the device has under 512 MiB |
| Writes under way | About 8 MiB, so a commit does not queue behind more |

| Event | What is staged |
|---|---|
| A restart, a repair or a change of protocol | Is dropped, and staged again from the cursor |
| A pause | Is dropped, but for accounts in demand |
| A staged file is written to, cut or removed, or a write fails | Is dropped, and staging starts again at once. A block waits for what is not ready by then |
| The same, between a block's execution and its commit | The commit fails. The node starts again by itself, and runs the block again |
| The device corrupts a page without a trace in the file system | The page fails its hash when it is read, as any stored page does |

## What a migration cost

| 20 million `standin` accounts on two cores | To `marrow-v2` | The fold to `marrow-v3` |
|---|---|---|
| Staging, in core-µs an item | 0.86 | 2.6 |
| Adopting a step | 0.6 ms, for 31,000 items | 0.9 ms, for 19,000 |
| The heaviest block, with nothing staged | 3.9 s, 1.7 GB of memory | 3.8 s, 1.1 GB |

In a fold, the first write to an old account converts all of it. If it has entries, that also reads their page and changes it. So calls cost more until the sweep has passed their accounts.
With 10 million accounts, 19,800 standard calls took 214 ms outside a migration. In a fold they took 363 ms in block H, 321 ms in the next, and about 235 ms in the five after that.

These are medians of three runs on an AMD EPYC virtual machine, without signatures, and from before the store's third format. performance.md has whole validators.
Add `--mode fixed --blocks 1` for the heaviest block:

    MIMALLOC_PURGE_DELAY=-1 taskset -c 4,5 cargo run --release -p stepwise-offline --example upgrade_blocks -- \
        SNAPSHOT runtimes/dist/marrow-v2.wasm SCRATCH
