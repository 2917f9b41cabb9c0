# What a call costs in a fold

**Decision.** Learn once which old accounts have no entries, run calls without allocating for each, and touch the heap before H.
No rule, gas or weight changed. A call in a fold took 1.3 times one outside it, and now takes 1.1. In block H that is 1.7, down from 2.0.

## The problem

On 60 two-core validators, a fold's blocks held 14,000 of the 20,000 calls offered. The slowest machines passed the budget at H + 1 and H + 2.

## The profile

We put timers of thread processor time around each phase of `upgrade_blocks`, since rayon's stealing muddles call stacks. The runs had 10 million `standin` accounts and 19,800
standard calls a block, on an otherwise idle AMD EPYC virtual machine. Figures are medians of three runs of `1851e12` and `a746f47` in turn, so they are from before the store's third format.
Equal steps gave equal headers.

| Core-ms a block on one thread, before / after | v2 | The fold at H | From H + 2, with no sweep |
|---|---|---|---|
| Finding old accounts' entries | | 188 / 68 | 100 / 37 |
| Editing entries | 15 / 14 | 87 / 84 | 78 / 76 |
| Reading and editing headers | 199 / 192 | 227 / 221 | 232 / 226 |
| Taking headers in, which in a fold converts their accounts | 8 / 7 | 104 / 105 | 70 / 60 |
| Preparing calls | 33 / 30 | 62 / 50 | 48 / 37 |
| Running them, with the check of totals | 97 / 86 | 100 / 90 | 96 / 82 |
| All of the engine, with those three | 181 / 164 | 332 / 304 | 267 / 224 |

| Wall ms for the calls, without signatures or the commit | Before | After |
|---|---|---|
| Two threads: v2 | 224 | 214 |
| The fold with its sweep: H, H + 1, the next five | 458, 421, 299 | 363, 321, 235 |
| Eight threads and 165,000 calls: v2; the fold at H | 1,099; 1,139 | 971; 909 |

A staged step is adopted in about 0.75 ms. Staging takes about 3 core-µs an item, before and after.

**The roofline.** A block meets about 9,000 old accounts, and 15,000 at H. Each needs four entries into Wasm and three more for each hold, about 1.3 µs in all.
A third have entries, whose page of 11 KB must be hashed once to check it and once after the edit, about 7 µs with AVX-512. That is a floor of about 35 ms a block over v2, by estimate. The extra fell from about 280 to 190.

## What was built

| Change | By itself |
|---|---|
| **A census.** The stager passes the entries and sets a bit for each span of keys that has any. Calls skip the search for the others | The first row above. It takes up to a byte an account, and is skipped past 2 GiB of entries |
| **No allocation for a call.** Places are borrowed, writes go to a reused buffer, short bodies lie in their slots, and guesses are checked by versions | A tenth of the engine's time in v2, and a sixth in a fold |
| **A quick way for the check of totals**, when only one bucket is shared out differently | From 0.77 to 0.66 µs a transfer in the virtual machine alone, best of three on a shared machine |
| **128 MiB of heap touched three blocks before H** | Not timed alone. A validator's memory grew by 130 MB over H and H + 1, and phases that only allocate took up to eight times as long there |

[Filters of pages](fold.md#filters-and-a-reserve-of-memory) had been rejected for the same job. They needed upkeep at every edit. The census needs none, because an old account never
changes after H. Its one danger is a state older than the one that it read, and a test holds that.

## On four validators

Each is one run of `scripts/bench uneven --code marrow-v3.wasm`, on 10 million accounts at v2, with two cores a validator and standard traffic. "After" is `1751487`, which also has the store's third format and the
work on signatures. The machine was shared with builds, at a load of 40 to 90 on 32 cores.

| One validator is stopped for | Before | After |
|---|---|---|
| No time | Not run | 60 s from H to F. The slowest block took 1,190 ms |
| 10 ms in 20 | 150 s, 1,868 ms | 108 s, 1,654 ms, a few commits earlier |
| 12 ms in 20 | Blocks fell to 10,000 calls and 10 steps, and at least two passed the budget. Stopped at 73% after 48 blocks | 162 s. **Two blocks passed the budget**, at 2,112 and 2,339 ms, while we built and simulated on other cores |

The runs that finished carried all the traffic, with no wrong answer and none refused, and `verify` passed. The giant was converted in block H + 1.

## Wrong guesses

- **At first the census always went before staging.** In the simulation, a validator that returned in a fold then waited 20 s for a block's steps, or swept them itself.
  Now it goes first only before H, in pieces of a step's weight, and never while a block waits.
- **We first touched 256 MiB, ten blocks before H.** Caches that were still filling used it up. Three blocks before H it raised the peak, so it was halved.
- **We aimed to halve the engine's share, and took off a tenth.** A flat profile blamed allocation and copying for two thirds of it. But most of that was waiting for memory,
  which stayed. And Wasm takes twice as long on real calls as in the `speed` example, which repeats one call. It is now about half of the engine's time.
- **Numbering accounts once for a block met a change that tops a block up**, with a preparer for each late batch. For a minute the main branch built wrong blocks.
  The other change's test shows it, but had not been run on both together.

## Not kept, or not built

| Idea | Why not |
|---|---|
| Short copies inside Wasm, in place of wasmtime's call to the host | No gain in `speed` or in blocks. [It is a patch](../../experiments/fold-speed) |
| Leave up to eight written cards listed between calls | About 7% faster for some entry points, and as much slower for a fold's |
| Store only the header of a touched account, and leave its entries to the sweep | It would save about 60 ms of those 190. But a header would have to keep its old body too, and every tool that reads one would have to know |
| Reuse staged accounts on access | Only those just ahead of the cursor are staged. Where a slow machine needs it most, it has staged least |
| Keep each item's holdings for the next call on it | Under 1% of a block, by estimate |
| A faster JSON reader in the SDK | About 2% of a block by estimate, and it changes every module's hash |

## The allowance does not overcharge Marrow

Its projection is limited by weight, so we looked for work that weighs more than it takes. These are from [earlier measurements](staging.md), and the table of weights.

| Unstaged work | Nanoseconds for a unit of weight |
|---|---|
| The heaviest block of `standin` | About 0.97 |
| A padded header: 179,000 units | 0.84 to 0.93 |
| A hold of 990 bytes: about 3,300 units | About 0.8. The heaviest block of them is 8 GB, more than a disk of 1 GB/s reads in a slot |

So weights could fall by about a tenth at most. Letting the sweep take 15/16 of the block weight and not 3/4 would gain another tenth, and put the median machine past one slot. We changed neither.
An hour needs every validator to run the heaviest block in about a slot, with no margin. Operators whose machines are that even can raise the block weight by a motion.
