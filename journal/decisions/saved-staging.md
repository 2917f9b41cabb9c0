# Staging starts at the upload, and is saved

**The problem.** On 60 machines two thirds of the time from the upload to F was the notice, and the machines [idled through it](where-the-time-goes.md). After H they converted everything while payments waited.
A validator that returned had nothing staged, and single blocks waited for 11 s.

## What was built

From protocol 6 on, a node's stager works on the migration that H will open. Its table of stretches is the second tree of [the design](convert-once.md#the-design-of-the-saved-second-tree-not-built-yet), with these departures.

| The design | Built | Why |
|---|---|---|
| One excerpt with one base | Stretches of about 8 MB, each with its own base | Levelling in ranges needs several bases anyway. A damaged file then costs only its stretches, and a stretch that has changed much is simply converted anew |
| Saved with a checkpoint | An index that syncs all that it names | A checkpoint reads adopted bytes again, and can take seconds. Reports would wait for it |
| The manifest keeps the base's segments | The store only puts off removing them | The cleaner goes on, and the manifest's format stays |
| Groups in the staged files | 16 groups a step in the index, in place of 256 | A chunk has two edges, and no longer two for each step |
| The draft levels from H - 10 | A replayed block waits for its share, from the upload on | A validator that was away for 600 blocks would otherwise have all their changes left for the last ten |
| Terms without H | With H | A cancellation frees the work, so nothing could use it |

**Levelling.** A stretch is due once its lag is half of the blocks left before H. Changes are found only by comparing its base with the ledger, also in the block that adopts it. So any base will do, even one from a history that was given up.
A fold's turns have no base. They are taken up again only if the account has the hash that they were made from.

**What cannot be corrected is converted anew:** an account that becomes large or small, fails or is cured in a fold, or lies in a subtree that the pass left whole. Each would need its own correction of the entries, and all are rare.
