# The shadow run repeats a block on what that block has read

**The problem.** Once [every call was compared](every-call-is-compared.md), the shadow run took 1.4 core-seconds of each slot on 60 two-core hosts for `marrow-v2`, twice the block. Before the fold the trial took 39% of each machine for the whole notice, left 15 to 50% of the calls uncompared, and starved the stager.

**The cause.** A block's edits take its parent's branches out of the cache. The shadow run then read, checked and indexed each of them again, one key at a time, and left them in the cache, where no commit would remove them. `examples/trial_speed.rs` had hidden that, since it never committed its blocks. In a fold, each call also copied, sorted and indexed all entries of both its accounts.

**The limit.** The modules' own code takes about 0.1 core-s for the 19,800 calls of a standard block and their conversions, by the profile. Before the fold it takes 0.35 to 0.45, since an account is folded anew after each call on it.

## Options

| Option | Verdict |
|---|---|
| Ask each call for its places, and read those in key order | Not built. A block replaces most of the low branches that it reads, so each would still be read once, and still be left in the cache |
| **A block of a notice keeps the records that it has read** | Taken. They hang on the parent state with that state's roots, so no other state can get them. A block without them, as after a restart, reads the tree |
| **Convert those accounts in runs of 128, ahead of their calls. Keep an account's entries up to date in place, and its fold in one buffer** | Taken with it, and not timed apart |
| **The full trial marks the accounts that have entries** | Taken. Two thirds have none, and each cost a page. The differences between states keep the marks true. The stager's census would not do: it begins only shortly before H, and holds for no earlier state |
| Fold a busy account once a block, and let the candidate run on its own writes | Refused. It would save about a third before the fold, but two wrong writes that cancel would pass |

## Figures

`trial_speed` with two threads, 20 million `standin` accounts and standard traffic. Each figure is the core-milliseconds of a block, over four blocks. The builds ran alternately, on seeds that were not used for tuning. The host was very busy, and the builds of the last two rows ran side by side, on cores that other work shared. No run had a finding.

| | The block itself | Shadow run before | With the block's reads | With the marks too |
|---|---|---|---|---|
| `marrow-v2`, three seeds | 428 to 547 | 1,450, 1,428, 1,369 | 315, 333, 347 | It has none |
| The same, three blocks behind | 426 to 448 | 1,515 | 303 | |
| The fold, seed 11 | 466 to 493 | 3,328 | 1,594 | 1,449 |
| The fold, seed 12 | 628 to 655 | 3,573 | 2,185 | 1,899 |
| The fold, seed 13 | 411 to 486 | 2,920 | 1,428 | 1,081 |

Before the fold, the block's reads save 352,000 system calls that read in each block, and the marks 109,000 more. The files were in memory, so what that saves on a disk is not measured. Every build compares 91.7 to 91.9% of the calls before the fold, and the new ones about six more in each block.

The full trial of the fold took 1,640 to 1,940 core-ns an item before, and 1,570 to 1,960 now. A large account's ascending keys no longer enter the set that looks for repeats. That took about a twentieth in the profile, but the gain does not show beside the noise.

## What it costs

A block of a notice copies what it reads: about 3 MB by count, and 16 MiB at most, kept until its shadow run ends. The copy does not show in the block's time beside the noise. The marks take 4 bits for each account and one comparison of the entries for each block. They are lost at a restart, and left out if accounts have over three entries on average.

## What stands in the way

- **Calls on the giant account stay uncompared before a fold.** They are 8.2% of the standard traffic, so its verdict is still a caution. The fold's accumulator holds the header, so any payment changes the input of all 2 million steps. One pass would take about 3 core-s at the full trial's rate, and a block has 1,600 such calls. Even one pass a block would triple the cost, and compare only the sum of their writes.
- **The fold's shadow run still takes 2.6 to 3.1 times its block.** By the traffic's distribution, the busiest accounts' 4,096 open holds make about 320,000 steps a block. They run one at a time, each with its audits and declarations.
- **The full trial is no faster.** It takes 670 core-ns an item for `marrow-v2`, of which a third is the modules, and no function of the host has a tenth. Only sharing its conversion with the stager would gain much.

## Wrong guesses

- Reading in key order looked like the cure. The trouble was that the branches were dead, and not the order.
- I expected the marks to save a fifth of the fold's shadow run. They saved 9%, 13% and 24%.
