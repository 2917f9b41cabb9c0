# Converting once: chunks that end at a key, and a saved second tree

**The problem.** On 60 machines with a slow host, 0.8.0 took over 168 s from H to F, though converting takes about 20 core-s. A block named a number of steps, and a step is an amount of weight. Calls lighten what is staged, so nobody
knew where a step would end. A validator could only report an estimate that was soon stale. So the pace kept margins, the stager rested three blocks ahead, and a step that counted as staged [could still convert](../bugs/budget/lightened-step.md).

## What was built

Under protocol 6 the state fixes one order of all the sweep's work, and a block names the *position* at which its chunk ends. A position is a key, with what is left of the large accounts or the cells there. It compares between nodes and heights.

- **The result depends on the end alone.** A node may get there in one splice, or step by step with nothing staged. That took three changes to the rules. A chunk stores one run of cells, and not one for each step. The cursor stops right behind a large account,
  and at the failure that pauses the sweep, where a step used to end wherever its weight ran out. And the phase is settled only at the chunk's end, so a pass may go on over new items after the last old one.
- **One splice.** The stretches are brought level on all cores, joined in pairs, and laid over the ledger once.
- **No rests,** but for a pause, a ceiling, and lack of disk or memory.
- **The walk that counted steps now gives a position.** What is left of the count is staged weight over the step weight, for the status and for older protocols.

| Way to name a chunk | Verdict |
|---|---|
| A last message with the position | **Taken.** Headers keep their encoding, and a voter knows what to wait for from the block alone |
| Steps, with the leader rounding its key down to one | It needs no message. But the leader must splice twice to find that step, and a voter must adopt before it knows whether it can |
| Units in `sweep_steps` | It changes the meaning of a field that ceilings and clients read |
| Steps on a fixed grid of keys | One account's entries all fall in one cell of it, so cells would be cut by weight again |

## Figures

`upgrade_blocks`, on 20 million `standin` accounts, with 19,800 calls in each 6 s block. Two cores of a busy 2.8 GHz Xeon, files in memory. Both protocols ran in one build, so both have no rests and no pace.
Protocol 6 ran twice, and protocol 5 once in between, so this is short of three runs each. v4 ran with 127 steps a block, and not today's 85.

| | v2: steps | One splice | The fold: steps | One splice | v4: steps | One splice |
|---|---|---|---|---|---|---|
| The sweep in a block of about 200 steps or more, ms | 147 to 267 | **17 to 23** | 207 to 334 | **16 to 108** | 743 to 1,510 | 475 to 1,089, for 127 |
| The same in core-ns an item, over the migration | 22 | 3, 3 | 71 | 10, 10 | 234 | 183, 191 |
| The stager, core-ns an item | 939 | 1,056, 1,062 | 2,250 | 2,166, 2,220 | 3,154 | 2,221, 2,260 |
| Blocks from H to F | 4 | 5, 5 | 10 | 9, 9 | 18 | **13, 13** |

- **The splice alone is a small gain for v2 and the fold:** a quarter of a second in each block. v2 took a block more, since its stager was 12% slower in those runs, which I did not trace. What it buys is that the cursor can jump, and that a report is exact.
- **For v4 it saves the second pass of the merge,** since there are about 10 runs and not 1,200.
- **Counting live bytes ahead was not needed.** With tiles, 250 staged steps add 10 to 30 ms to a commit. My first figure, 1.3 ms a step, was wrong: it included the checkpoint, which no block waits for.
- **Roofline.** Adoption costs about 0.15 to 0.3 ms for a step that takes the stager 35 to 50 core-ms. H to F is therefore the stager's time, rounded up to blocks.

## Adoption's weight

It is the conversion's weight over 32, which is 0.25 ms a step on the minimum machine. Work that the block does itself weighs twice its conversion.

**A chunk that makes runs stores them in the block,** at 5 to 9 ms a step, on one core. Half of that is the merge of its sorted parts. I first weighed it at half of its conversion, which was too little, and it is now three quarters.
So 85 such steps fit a block, and v4 needed 14 blocks for its headers however fast the machines were. I also first charged that for entries, which feed no register, and lost five blocks. Whole registers, below, remove the run.

## An exact reach

The splice was first left off, because in seed 4 of `way-back` blocks converted up to 13 steps that `Stager::reach` had covered. Sixty machines then adopted 7 steps a block under the fuse, and 108 at best.

A reach says what a stager has done, and some work in its span is of a kind that no stager does. The producer had a clause for two such kinds. Now the engine has one rule: `Draft::adopt_to` asks before each move whether it is staged, and ends the chunk if not.

| Work within a reach | Now |
|---|---|
| New items in front of an overdue cursor. The block read them all, and in a return most items are new. I take this for the cause in seed 4, which passes now | The staged groups say how far there is no old item, and that part is adopted |
| Deletions; a turn or a step of a merge that the ceiling cuts short | The splice ends before them. If they come first, the block runs steps before the slot, under the fuse |

`any_staging_gives_the_headers_of_none` now asserts at each of its own blocks that leader and voter convert nothing, and that the chunk ends where an eager one would. Another test does so in a return and under ceilings.

**The cap on a splice.** Weight alone allows v2's 1,152 steps in one block. But in the simulator a step can cost 20 times its weight, and adopting it a 25th of that.

| Cap | Verdict |
|---|---|
| None | Dear steps overrun in that model. Real adoption does not depend on the module, but it does on the disk |
| Three slots of the slowest validator's staging | About 450 steps on the bad day, so v2 needs three blocks and the fold five |
| That, or what would have filled a quarter of the budget at the speed of its last splice. Each validator says its own figure | On 60 machines with all staged, six blocks took 135 steps each in 31 to 67 ms, and H to F was 66 s. I take it that a crashed validator's first figure stood for ten blocks, from a rate that levelling had diluted |
| The same among those who are present, by the largest splice so far, with a rate of conversions alone | **Taken.** Only block H is held to the three slots |

After a blackout nobody has timed anything, and in seed 11 one splice then took 886 ms of 666. Such a splice now has 32 steps.

In the run on 60 machines a restarted validator also held the cursor for three blocks, since one that was behind counted as having nothing. It now says how far its saved work goes.

## Whole registers

Under protocol 6 no conversion stores its cells. After the last item the sweep goes through the keys of the new registers, and lays their true cells over what calls have added since H. A chunk weighs by its cells, and is one splice.

The stager counts one fixed version of the ledger, in which an old record counts as its conversion. It takes converted records from the stretches, and sorts with the runs and the merge of older protocols, in a tree of its own.
Before H that count follows the records that blocks change. From H on, *the count less the stored cells* is constant, so it follows the stored cells alone. The state names the ledger's root before H, and a count is used only if it has come by way of that root.

| Option | Verdict |
|---|---|
| Spill the cells that staging gives anyway, with each block's corrections | It saves a scan. But a conversion on access that the stager misses leaves a wrong index with sound hashes. Not built |
| Count only after the last item | The count would lie between H and F, which for v4 is most of what the runs cost. It remains for folds, whose large accounts have no new header sooner, and for a stager that began late |
| Adopt the index while it is merged | Calls' changes then lie among the merged keys, which makes each step of the merge a random write. Not built |
| Whole registers beside a new pot | No count gives what was given, so both ways would run in one migration. Such an upgrade keeps the runs |

`upgrade_blocks --notice 20`, on 20 million `standin` accounts with 19,800 calls a block, two quiet cores and files in memory. It ran once, and has no cap on a splice, so a node needs a block more.

| | v2 | The fold | v4 | v4 with runs, from H |
|---|---|---|---|---|
| Blocks from H to F | 1 | 1 | **2** | 13 |
| The longest splice, ms | 67 | 170 | **51** | 1,089 |
| The stager from the upload on, with levelling, core-s | 39 | 79 | 103 | 89, with no levelling |

So whole registers remove no work: they move all of it before H. Converting took about 3.5 slots, and the count about 4.7, where I had guessed 2. Its profile is flat. **The notice must allow for it,** or it lands between H and F.
The commit after a splice of a whole ledger took 713 to 853 ms in all three, which I did not trace.

A node without a count scans all records for each such chunk, in memory for about eight million cells besides the chunk's own. `verify` pays that too. If the count is late, the cursor stands at the last item until it is whole.

## Not built: reports in blocks

Reports still go over the pace link, and the cursor's bound is no rule of validity. So a liar can still slow the sweep to a sixth, and a lying leader is stopped only by withheld first votes. Newcomers needed no such rule: they report on that link too.

## Tried and dropped

**A schedule in the state:** a straight line from ten blocks after H, of half a block weight in each block. It passed its test. But a step can cost 20 times its weight, and a fixed line then overruns honest slow machines.
It belongs in the state once an upgrade states its price.

## The design of the saved second tree

This is the plan as it was. [saved-staging.md](saved-staging.md) has what was built, and where that differs.

A position names keys, and a chunk's result depends on its end alone. So all that follows is local, except the reports and whole registers.

### Saved staging

- **One tree.** The stager joins each new stretch to one excerpt, as a block does today, and keeps only the groups' sums beside it. Corrections go through the spool after each levelling, and leave memory.
  A hot `apply` makes a corrected header a patch in its tile's parent. `Tree::excerpt` now copies patched tiles whole, so it must let headers borrow their bases as entries do. The tree is read past the store's cache, so only the state's own tiles are resident.
- **Saved with a checkpoint.** A file beside the manifest names the terms, the excerpt's tops and spans, the groups, the units that were left, the turns, each staged segment with its size and checksum, and the tops of the *base*:
  the commit that the tree was last level with. The manifest keeps the segments of both. The file is replaced after those are synced, and opening the store no longer removes what it names. A file that is missing or fails a check is dropped.
- **The base must be kept.** A header states the chunk's weight and counters. Correcting those for a changed unit needs its old value, which only the base has. Keeping it costs the dead bytes of the blocks between two checkpoints.
- **Terms without H.** They are the old code, the converters, the definers, the protocol and the step weight. Sums are saved, against the first proposal, since ceilings and the schedule need weights. So a change of protocol or step weight in the notice starts the tree again.
- **Reports are of saved work.** `Stager::reach` then gives the position of the last saved table. Signed, it goes into blocks as a message of about 130 bytes, and the bound on the cursor becomes a rule of validity, with the schedule in the state.

### Starting at the upload

- The stager runs under `State::as_if_enacted`, with the cursor at the start. A lapse, a cancellation or other terms drop the table, which frees its files.
- **Levelling changes in one way.** After H a changed unit is new, and is copied. Before H it is old, and is converted again: `Stretch::rebased` now refuses that case. Changes are always found by `differences_in` between the base and the state, never from keys that blocks noted.
- It levels when its lag reaches the distance to H, in ranges of keys, so a notice costs under three conversions. From H - 10 the draft levels inside the block, as `Table::splice` already does for a stale stretch, so replays do too. That takes an upgrade's weight from those blocks.
- The trial follows the stager's position by ranges of accounts, and checks its output in place of converting. *Ready* still needs every item. A stretch that did not fit is converted, checked and dropped.
- A unit that fails, or is cured, in the notice enters or leaves the list of those left. A fold leaves large accounts out until H, since one transfer voids a job.
- Memory: a step has 256 groups of about 150 bytes, which would be 8 GB for 900 GB. Groups only bound the units that a block weighs at a chunk's edge. So keep one for each stretch in memory, and the rest in the staged files.

### What stays after H

A busy large account in a fold, repairs, returns, and whatever finds no room. These use today's path unchanged, since a gap in the table is only a place where the stager goes on. Room is already bounded as the storage page says. `rehearse` should add the bytes that it wrote, which is the room that keeps everything.

### Order

Saved staging first, since it alone removes the waits after short absences. Then whole registers, which `marrow-v4` needs for its target. Then the start at the upload, compared with saved staging alone on the same runs.

### What the spike measured

On 20 million accounts and two cores, once each. Its second tree had the real sweep's roots for v2, the fold and v4.

| Core-s to level after | 1 block | 10 | 100 | 600 | Building it anew |
|---|---|---|---|---|---|
| v2 | 0.6 | 3.1 | 8.7 | 23 | 20 |
| The fold, without large accounts | 1.0 | 5.6 | 30 | 77 | 40 |
| v4 | 0.7 | 3.7 | 11 | | 61 |

Folding the giant again took 1.7 s, and sorting and storing v4's index 20 core-s and 0.5 GB. On `marrow` data v2 wrote 7% of the ledger ahead, and the fold all of it.
