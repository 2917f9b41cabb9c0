# What room a migration needs, and who gives way

[Disks that passed filled](../bugs/storage/new-index-fills-ready-disks.md), and [damage to staged work halted nodes again and again](../bugs/storage/rotten-staged-bit-halts-again.md). The design review traced both to files with many owners, of which none could be made to let go.

## The figure

| Option | Verdict |
|---|---|
| Ask for a second ledger | It is always enough for the chunk, but says nothing of indexes: five of them took three times the ledger. It also refuses 900 GB disks that would do |
| Take exact sizes from the full trial | Followers, newcomers, `node ready` and upgrades that skip the trial would still need a sample. Not built, and the best next step for validators |
| One even sample of up to 4,096 items a range, and an eighth more | Chosen. For five indexes it gave 287 MiB, where the state grew by 252 |

Registers count twice, because the stager sorts their cells in runs before it merges them. A tester measured 1.6 times for `marrow-v4`.

## Taking room back

| Option | Verdict |
|---|---|
| Ask the stager to let go | It stands still during a commit, perhaps in the middle of a piece and holding its table. So a commit cannot wait for it |
| Give staging handles that the store can close | Borrowed handles end up in commits, and every read would pay for the indirection |
| Empty the files that no commit has used | Chosen for commits. It frees them whoever holds them, and the holders already know what to do with a file that was cut |
| Have the stager give up everything | Chosen for the files of its bases. Those cannot be emptied, since a client may be reading an earlier state from them |

## Owners

`store/owners.rs` is the one table that decides whether a file may go. It knows two owners: a checkpoint, and a lease of staging. Pins, borrowed files, bases, the origin and the saved index are all leases.
The register of spooled files in `pins.rs` remains beside it, with its three special versions. It says whether a file is intact, and no longer decides whose damage is.
