# Making levelling cheap

**Decision.** The trie's own edits make write sets, which replace the comparison of trees. Levelled branches stay in the store's cache, and staged tiles do not. Changed units are converted in runs.

## The problem

Keeping staged work level with one block of 20,000 calls took more than the block itself, and three times as much in a fold. A model's profile of 0.9.0 put the floor at about 160 core-ms of 870: the roots and the commit of the staged tree.
A third went into finding out what the block had changed. Most of the rest read, indexed and summed branches that had been in memory a slot earlier. The block that adopted the work read each tile twice, since spooled files had no cache.

## Write sets

**A wrong write set would stage the same stale balance on every validator, under sound hashes.** So:

- `Tree::apply` notes each old value from the leaf that it is editing. If it has not noted as many as it was given, it makes no set.
- A set is named by the roots before and after, and is used only in a chain from the base's root to the ledger's. An edit that makes none can only break the chain.
- A splice, a sweep, or a bulk insertion or deletion makes a set that names the keys of which it says nothing. A stretch that has one of those is compared.
- A fork carries its own sets, and only a commit hands them to the store. So rival blocks and dry runs push nothing out.
- The store keeps them for as many blocks as staged work lags and three more, and 128 MiB at most. Outside an upgrade no edit notes anything.
- One use in 37 is compared too, and every use in a range of up to 32 MiB, which covers the tests' ledgers. A mismatch marks every staged file as lost, on disk, and ends the use of write sets in that process.
- Work that was saved before the commit at which a node restarts is compared only as far as that commit.

| Option | Verdict |
|---|---|
| The engine lists its writes, in one log for the process | The study's spike, which gained 1.43. Its list could differ from what was applied, and it lacked a fold's entries |
| `apply` looks the old values up before it edits | Not built. It is a second descent in every block |
| Save the sets, for a restart | Not built. Replayed blocks make them again |
| A fixed 64 MiB | Built first. On 60 machines a replay levelled across 15 blocks, which is more than that holds, and a validator that keeps up needs four |

## The cache

| Option | Verdict |
|---|---|
| Branches and 256 MiB of tiles | The study's spike. It took 500 MB, and the first levelling took 1.5 times as long |
| **Branches only, in the ledger's cache, and only in free places** | Chosen. It takes about 85 MB for 20 million accounts, and the ledger finds them there after the splice |

Only stretches that are kept level with every block are cached, so the node's share of the page cache for those bounds it, at about 4%. It has no share of its own. A block opens the stretches that it adopts with the ledger's cache.

## Figures

`upgrade_blocks` on two cores, with 20 million `standin` accounts, 19,800 calls a block, 256 MiB of tiles and files in memory. It leaves out signatures. Each row adds to the one above, and the first is main after the first fixes for 0.10.0.
Variants took turns, and all ended at the same header. **The machine had a load of 60 to 140, and a block's own cost moved by up to 1.7 times between runs.** So the ratio to the same run's blocks is given too.

| To v2, core-ms | Levelling, mean of 8 | To a block | The first, of two blocks | A splice's block, to a usual one | Peak MB |
|---|---|---|---|---|---|
| Before | 642, 844, 873 | 1.12, 1.26, 1.26 | 1,046, 1,374, 1,364 | 1.31, 1.47, 1.48 | 1,085 to 1,106 |
| Write sets | 466, 602, 634 | 0.81, 0.84, 0.87 | 681, 951, 937 | 1.46, 1.35, 1.43 | 1,138 to 1,149 |
| The cache | 370, 448, 492 | 0.66, 0.67, 0.72 | 754, 1,070, 1,185 | 1.33, 1.18, 1.17 | 1,214 to 1,235 |
| Runs, twice | 439, 466 | 0.66, 0.68 | 894, 1,031 | 1.17, 1.16 | 1,235, 1,241 |

A block with its levelling was 1.31 to 1.36 times as fast. Noting its writes cost the block 1 to 7%, which is within the noise.

| The fold before H, core-ms | Levelling | To a block |
|---|---|---|
| Before | 1,534, 1,588, 1,037 | 2.8, 3.1, 3.1 |
| One read of the entries | 1,433, 1,604, 1,297 | 2.3, 2.8, 2.7 |
| Write sets | 1,073, 983, 1,135 | 2.0, 2.3, 2.2 |
| The cache | 1,070, 1,073, 1,144 | 1.8, 2.0, 2.0 |
| Runs, with the entries looked up together | 861, 736, 927 | 1.6, 1.5, 1.7 |

Six blocks to v2 that were levelled at once, as in a replay, took 2,755 core-ms before and 2,155 after, in one run of each. That is 360 a block, against about 430 one at a time, so a replay gains little by waiting.
The second of those runs also had other changes on main, and so other headers from the upload on. With no write sets and an empty cache, seven blocks took 3,549 before and 3,544 after. So the first levelling after a restart is no slower.
The shorter comparison after a restart was not timed by itself.

To `marrow-v4`, with write sets and the cache, levelling took about 600 core-ms before H and 460 after, in one run. It was not timed in turns with the old code.

## Staged bytes and the page cache

In the notice of `marrow-v4` on 60 machines, the ledger's files were 60 to 85% cached, and each block made 3,000 to 5,000 reads of the disk. Outside a fold, staged entries stayed in the cache. The count read the cold stretches back in, and kept its runs.
Now, unless a whole second ledger fits, staged entries leave once they are synced. A stretch leaves when the count has passed it, and the count's own files leave after every 64 MiB.

One run of each, on a disk, with 1,000 MiB of room for staged headers and a ledger of 3.2 GB. The disk was short, so the early work ended before the count, which ran from H on.

| | Cached files, by `fincore` | The count and the staging beside it |
|---|---|---|
| Before | All of them: 5.7 GB, and up to 6.4 in the count | 37 core-s |
| After | 4.3 GB, and up to 4.6 | 46 core-s |

**That machine had no limit on its page cache,** so this shows what is left there, and not the overruns. The price is that the disk reads the staged entries and the runs once more, which is about 2 GB.

## Wrong guesses

- I expected one read of a fold's entries to halve their cost. Most of it was hashing each page alone, and copying all its items.
- I expected runs to help v2. Its conversions were only about 25 core-ms.
- The benchmark first showed no gain from write sets over several blocks. It did not show the stager each commit, as a node does, so the store kept only three.

## What stands in the way

- **v2's levelling is still 2.5 to 3 times its floor.** Of 404 core-ms in a profile, the kernel took 117, mostly for one read of each changed tile. SHA-256 took about 60, since a tile that is read is hashed whole, and allocation and copying 55. The rest is flat. Only staged tiles in memory, or thin ones, would cut that, and the hosts lack the memory.
- **A fold reads and hashes a page of entries for each paid account before H,** even if the account has none there.
- **The giant account still takes about 3 core-s and 2 s at H - 1.** Its steps need each other's accumulator, the module's own code is 1.2 core-s of them, and any earlier payment would void them. Reading its pages side by side might save a tenth. That was not built.
- In a simulation, a mismatch would drop the staged work and fail no test by itself. The engine's and the store's tests fail on one.
