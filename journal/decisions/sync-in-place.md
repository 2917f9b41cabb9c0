# A state sync that works in place, over several connections

## Never starting over

The importer could always move to a later root. But two rules threw its store away: one when under 1.5 states were free, and one when dead bytes exceeded free ones. Both existed because a download never ran the cleaner.
The options without figures were reasoned about, and not built.

| Option | Verdict |
|---|---|
| Store the later blocks during the download, and run them | It does nothing for a lost lease, needs room for hours of blocks, and ends in the replay of a whole migration |
| Have peers pin blocks with the lease | It spends the disks of validators on whoever is slowest |
| Keep the old state until the disk is short, and then remove it | It still starts over after a migration |
| **Replace in place, and clean when room is short** | One rule covers a crash, a lost lease, a pruned block and a migration |

Cleaning whenever dead bytes exceed free ones was the first plan. A node normally has 15% dead, so on a disk of 1.3 states even a small download would first have copied over 100 GB of Marrow.
The trigger is therefore free space alone.

Two other things could fill the disk. Requests on their way held parts of the old tree, and with them files that had been removed. They now hold only marks.
And chunks that the node lacked came first, so a conversion that moves bytes between ranges would have held both copies. Chunks that shrink now come first.

Below 1.125 states the cleaner has no room for its copies, and the node still removes its old state before it begins. It never removes a download.
What a migration rewrites has to be fetched again, since the node does not convert a half-downloaded state.

On real processes, a follower with a slow link and a disk of 1.3 states fetched 217 MiB for a state of 217, though its upstream node pruned the next block. 0.6.0 had fetched 696 and never served.
With a whole migration and two kills during the download, it fetched 1,061 MiB for a state of 493, and served.
The same run on the smaller state failed: after a kill, under 64 MiB were free, and a node does not start on such a disk. Cleaning had begun only when two segments were free. It now begins at 384 MiB, and the manual asks for that margin.

## Speed

Nine connections with Linux's window of 4 MiB carry 200 MiB/s over 180 ms, so no tuning of 0.6.0's 101 to 108 could have reached 250.

| Option | Verdict |
|---|---|
| Compress chunks | Most of Marrow's bytes are incompressible memos |
| Larger socket buffers | Only root can raise the kernel's limit, on every peer |
| Peers' HTTP APIs | Validators do not know those addresses, and most are on loopback |
| A second port | Every firewall would have to change |
| **Four more connections on the same port** | 800 MiB/s from nine peers, by arithmetic. Votes no longer queue behind chunks |

The side connections are split off inside the library's handshake trait, so its limits on callers apply to them too. TCP paces them, where the shared link silently dropped answers once two blocks' worth were waiting.
On the receiving side, requests no longer wait for the importer's lock, and chunks are hashed outside the shared thread pool, whose threads a checkpoint blocks on the disk. These changes were not timed one by one.

Together they [gave](../runs/runs-from-0.5-to-0.7.md#other-times) 287 to 378 MiB/s for 3.7 GiB over 180 ms, 77 on a link of 90 MiB/s, and 101 on a disk of 125. For 1.2 GiB they gave 206 MiB/s, where 0.6.0 gave 123.

## The bounds in 0.7.0

A node downloads its peers' state if its own is missing or damaged, or if they have pruned its next block. A validator also does so if that is faster than running the blocks that it missed.
The node fetches only what differs from what it has, and writes that in place. So it goes on from where it was after a crash, if its peers drop the state or prune the next block, and if a migration passes meanwhile.
Plan for 1.3 times the state, at the larger of its old and new sizes, and for at least 600 MB more than the state. With room for under 1.125 times its old state, the node removes that first.

A node gives up its state only once over a third of its peers offer a later one. If fewer do, they may be Byzantine, and a recovery may need the old state.
The node then fetches all differences beside its own state, which takes room for both and starts again after a restart. If there is no room, it waits and says so.

The node also stores the blocks that it missed. If it has no history, or its peers no longer have those blocks, it gets only the outcomes of the last 100 and up to 64 MiB of recent blocks, so its history has a gap.

A peer cannot free a state's disk space while it serves that state. It therefore stops after 2 idle minutes, after 12 hours, or before half of its free disk is gone, and the download goes on from a later state.

Over long distances TCP limits a connection to about 20 MiB a second. So a validator downloads over four further connections to each of up to 12 peers, on their usual port. A peer of 0.6.0 serves over one.
