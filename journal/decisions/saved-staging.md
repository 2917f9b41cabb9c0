# Staging starts at the upload, and is saved

**The problem.** On 60 machines two thirds of the time from the upload to F was the notice, and the machines [idled through it](../runs/where-the-time-goes.md). After H they converted everything while payments waited.
A validator that returned had nothing staged, and single blocks waited for 11 s.

## What was built

From protocol 6 on, a node's stager works on the migration that H will open. Its table of stretches is the second tree of [the design](convert-once.md#the-design-of-the-saved-second-tree), with these departures.

| The design | Built | Why |
|---|---|---|
| One excerpt with one base | Stretches of about 8 MB, each with its own base | Levelling in ranges needs several bases anyway. A damaged file then costs only its stretches, and a stretch that has changed much is simply converted anew |
| Saved with a checkpoint | An index that syncs all that it names | A checkpoint reads adopted bytes again, and can take seconds. Reports would wait for it |
| The manifest keeps the base's segments | The store only puts off removing them | The cleaner goes on, and the manifest's format stays |
| Groups in the staged files | 16 groups a step in the index, in place of 256 | A chunk has two edges, and no longer two for each step |
| The draft levels from H - 10 | A replayed block waits for its share, from the upload on | A validator that was away for 600 blocks would otherwise have all their changes left for the last ten |
| The trial checks the stager's output | The trial goes first, and both convert | See below |
| Signed reports in blocks | Reports name saved work, and travel between peers as before | Not built. The bound on the cursor is still no rule of validity |
| Terms without H | With H | A cancellation frees the work, so nothing could use it |

**Levelling.** A stretch is due once its lag is half of the blocks left before H. Changes are found only by comparing its base with the ledger, also in the block that adopts it. So any base will do, even one from a history that was given up.
A fold's turns have no base. They are taken up again only if the account has the hash that they were made from.

**What cannot be corrected is converted anew:** an account that becomes large or small, fails or is cured in a fold, or lies in a subtree that the pass left whole. Each would need its own correction of the entries, and all are rare.

## Figures

`upgrade_blocks`, on 20 million `standin` accounts with 19,800 calls in each 6 s block. Two cores of a busy machine, files in memory, tiles resident. Each column is one run, of the engine alone.

| | v2, from H - 1 | v2, from the upload | The fold, from H - 1 | From the upload |
|---|---|---|---|---|
| Blocks from H to F | 4 | **1** | 6 | **1** |
| The longest sweep in a block, ms | 17 | 34 | 73 | 165 |
| The stager, core-ns an item, with a notice of 14 blocks | 807 | 906 | 1,516 | 1,869 |
| Levelling after one block, ms | | 420 to 530 | | 990 to 1,250 |
| The most disk, GB | 3.0 | 5.9 | 3.3 | 6.4 |

- **Starting early costs 12% more work for v2 and 23% for the fold,** and twice the disk. With a notice of 18 blocks v2 took 1,020 core-ns. The columns from H - 1 save nothing, so saving was not timed by itself.
- **The floor of levelling** is the block's own change of the same tiles, about 90 ms with tiles in memory and 200 without. Levelling also compares two trees, and converts each unit twice. Its profile is flat: hashing, and copies from the page cache.
- After H - 1 the fold's stager took 2.8 s, of which about 1.8 are the giant.
- [On 60 machines](../runs/where-the-time-goes.md) every validator had all of v2 staged at H.

## The trial

At first the stager and the trial shared the cores. **On 60 machines the trial then took three times as long, and a fold lapsed.** The notice is sized for the trial alone, and I had seen that risk and landed anyway.

| Option | Verdict |
|---|---|
| Both at once | Lapses |
| The trial checks the stager's output | Not built. In a profile of v2's trial, converting is about half and reading a sixth, which the staged tree would cost again. That saves about 15% of both together. But a validator would be ready only after hashing and writing everything, nearly twice as late |
| **The trial first** | Chosen. Readiness takes as long as before. A machine that is too slow for both is ready in time, and converts the rest from H on. After the lock height the stager waits no longer |

A ledger that does not fit in memory would then be read twice. So the stager follows each of the trial's sixteen lanes at a distance of about 500 MB, while the kernel should still have those pages. A smaller ledger's lanes never get that far ahead.
A test shows that those stretches join up. The reads that this saves were not measured.

Even then the half-speed host spent 88 core-s on its trial and did not finish, where 35 had been enough. By the code, the shadow run had a quarter of each piece's weight and one step at least, and its weight takes four times as long as the scan's.
A slow machine's pieces shrink, so that step could be most of each. The shadow run now earns a thirty-second of the scan's weight until the scan is complete. That cause was not confirmed by a profile, and the cure was not timed.

## Wrong guesses

- **Holding a base's file names looked free.** The old ledger's files then outlived the checkpoint after F, and the next commit removed them, in 718 ms. The stager now removes what it lets go of. That was not timed again.
- **The index said once for all its trees whether they had tiles.** A node that had run through the raise to protocol 6 then saved trees of pages as trees of tiles, and panicked after its second restart. The simulator found it. Each tree now says so itself, and a change of format drops the saved work.
- **The work was saved, and the rate of staging was not.** That rate bounds a splice. In seed 11 of `migration` with local witnesses, all validators restarted with their work and no rate, and one block adopted 200 dear steps in 954 ms. The index now has the rate.
- **The design kept the second tree's tiles on disk.** Levelling reads 21,000 of them a block, and so do payments once they are adopted. At 3,000 operations a second that is 7 s, so they must be in the page cache.

## What stands in the way

- **A fold's levelling reads the entries of every changed account.** If both trees exceed the page cache, [only some stretches are kept level](staging-beyond-the-cache.md).
- **A fold's large accounts are staged only from H - 1.** A validator that replays H waits for the giant, which is about a whole budget.
- Groups stay in memory, up to 256 MB. By arithmetic that is about 100,000 steps, so a larger ledger is kept only in part.
- A stretch with over 64 KB of cells, which only an upgrade with a pot can have, is reported to peers but not saved.
- After a power cut, the blocks since the last checkpoint run again without the saved work.
