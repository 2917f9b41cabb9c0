# History, snapshots and state sync

## The problem

A node can come back with an old disk, an empty one or half a download, in the middle of a migration, and
a third of its peers may lie. Two findings of the consensus experiment set the task. The library cannot
move our state. And a node behind its peers' pruning stalls without a warning.

Disk is the other constraint. A full block is 4.5 MB of transactions and 0.8 MB of receipts, so history
grows by about 75 GB a day, while a test machine may have 8 GiB for a 2.9 GB state and everything else.

Times below are single runs on a shared machine with a load average of 55 to 125. Options without numbers
were reasoned about and not built.

## History: three logs, with the header last

| Option | For | Against |
|---|---|---|
| One record a block | One fsync: 15 ms for the same bytes | Keeping the 100 blocks of receipts that a state needs keeps their bodies too: 530 MB at full rate, over 3 GB at the limits. A synced node has no bodies for them |
| **Headers, receipts and bodies apart** | Each is pruned alone, and the window takes 82 MB | Three fsyncs: 24 ms, about 1% of a block's budget |
| A key-value store | No file format of our own | Space returns only after compaction, which a disk budget cannot count on |

Writing the header last also separates a torn tail from damage, which one log cannot do at its end. Whatever
the other logs hold beyond the last header was never acknowledged. Whatever they lack before it is damage.
That leaves only the last header itself in doubt, and the state, which is committed next, names it.

There is no index file. A file holds at most 1,024 records and is indexed when first read, so an open scans
three files. With a day's 2,163 files it took 18 ms.

`cargo run --release -p stepwise-chain --example history_speed DIR` gave those times, and 3 ms to read a full block.

## How much to keep

No fixed default works. A day's worth fills a small disk, and what fits a small disk is shorter than a sync
of 900 GB. So the budget is also a quarter of the space that is free or history's own. That needs no
knowledge of the neighbours: n nodes that share S bytes settle at S/(n+3) each, and shrink as states grow.

The first design for archives exempted H to F from pruning. That puts holes in the logs, so a lost file
looks like a pruned one, and wiping a damaged history has to spare some of its files across crashes. Copying
those blocks into the archived snapshot costs a second write on one follower and has none of these problems.
It also gives an H-1 that was final only through a descendant its proof.

The copy of H-1 holds up the commit of H. A copy in the background would be lost to a crash, because the
store keeps only its latest commit. That is why only followers can archive.

## Moving state

| Option | Verdict |
|---|---|
| Copy the store's files | The quickest: 6 s for 2.86 GB locally. But files differ between nodes with the same root, so one peer must supply them all, and nothing can be checked until the end |
| Chunks of keys, each with a path to the root | Checkable, and parallel. But a new root makes every path stale, and during a migration the root changes with every block |
| **Top down, skipping subtrees whose hash matches** | 21 s for 2.86 GB over HTTP on loopback. Resuming, a lost lease, an old disk and `snapshot diff` are all the same code |

Killed after 2.0 GB on disk, a save fetched 1.3 GB of the 3.2 GB of keys and values, and took 9 s. Chunks are
fetched 16 at a time but taken in by one thread, which is the likely limit. It has not been profiled, and
neither has the download's peak memory of 1.1 GiB.

The download goes into the node's own store behind a marker file, so the disk never holds two states. The
price is that the node has no state meanwhile, and a peer might provoke that. So a sync needs more than a
third of the peers to say "pruned", and a sealed offer above the node's height. "I have nothing later" needs
the same third, or one liar could hide the tip.

Leases are by height, with no holder and no release. A release would let one peer end another's download,
and a place for each holder would let one peer take them all. When the places are full, a newcomer shares the
newest. A lease cannot know what it will pin, so it ends once half of the free space that it began with is gone.

## History after a sync

At first a synced node took only what safety needs: 100 blocks of receipts. An outside client then emptied one disk
of a small chain at height 130. That node answered 410 for blocks 0 to 19, said `unknown` for 69 payments that had
succeeded, and could not serve `verify`. Replacing each disk in turn would have erased the blocks that an audit needs.

| Option | For | Against |
|---|---|---|
| Ask peers when a client wants an old block | No delay in the sync | A client's request becomes peer traffic, and no copy is restored |
| Fill in history in the background | Any depth | The logs only append, so it needs a second history |
| Recall recent blocks beside the download (chosen) | No new format or request | Bounded by 64 MiB and 3 s: all of a young chain, but about 12 blocks at full rate, by arithmetic |

So a busy chain's audit still needs an archive. The download's history is synced once and not per block, since a crash
wipes it anyway.

## A sync from far away

Over 180 ms, 0.4.0 fetched 17 MiB a second on separate machines, and the suspect was its limit of 16 chunks on their way. The figures below are from
`scripts/benchmarks/state_sync.py`: single runs at a load average of 25 to 120 on 32 cores, with 0.5 to 1.1 GiB of state, and about 1.7 s of connecting and leasing included.

| Build | 3 peers, 4 MiB windows | 3 peers, 32 MiB | 9 peers, 4 MiB |
|---|---|---|---|
| 0.4.0 | 32 | 33 | 38 |
| A window of up to 16 chunks for each peer | 21 | 61 | |
| Also waiting 3 s for peers to connect | 19 | 30 | |
| Instead leasing again as peers connect | 55 | 80 | |
| Up to 32 chunks for each peer | 58 | 112 | 78, 56 |
| Six threads for chunks | | 152, on a larger state | 77 |

**The suspect was only half right.** A starting node took its lease from whichever peers had connected, often one, and kept it to the end. One connection
with Linux's 4 MiB window carries 22 MiB a second over 180 ms. Waiting for peers did not help, because the proxy of those two rows left a refused connection hanging for 6 s.
A replaced machine's dead connections last as long, so the node now leases again instead.

Three peers at default settings are at TCP's limit: 62 MiB a second between progress lines. Nine should reach about 180 on a state large enough to hide
the start, which is a projection. With a round trip of 1 ms this machine did 237.

With a thread for each chunk, dozens waited for a checkpoint, and the allocator kept each one's memory: a peak of 1.7 GiB, against 0.8 with six.

**Leases.** Each ended when half of the space that was free at its start had gone. Overlapping ones could therefore take a half, then three quarters, and so on. They now
share one bound, which allows for one more block. A cap by the state's size was rejected: a slow link would never finish, even beside an empty disk.

A lease that ends in a fast migration moves the target, and a block's payments touch almost every chunk of headers. So the importer fetches what it lacks before what is outdated, and
names its pages by 4 bytes of hash each, to get only the others. This has tests, but has not been timed on a state that outlives its lease.

**Replay.** After a sync in mid-migration under 3,000 transfers a second, three blocks of 20,000 took 2.2 s in all, after 1.4 s of warming. That is 8 times the chain's speed, on 8 threads;
twice is needed to be level within the downtime. Later blocks are now fetched and checked while one runs. That change was not measured by itself.

## Wrong guesses

- **A minute's timeout is harmless if a slow peer is hedged after 2 s.** An early run of four processes
  had a node wait 60.4 s to be ready. It fits a request dropped before a peer had connected, with no other
  peer left to ask. A lost request gives no sign, so waits now start at 5 and 8 s and double on timeouts.
- **A fixed hedge is enough.** On a link where every block takes 7 s, it would ask every peer for every
  block. The delay now follows the median answer, which a few slow peers cannot move.
- **A failed download can stop at once.** A refusal comes back quicker than the chunks sent before it, so
  those were thrown away. The test of a resumed save caught it by counting bytes.

## How it is tested

`crates/node/chain/tests/chain` fails every write in turn and then cuts the power: in the history, across
enactment, and in a founding, a restore and a sync. It flips every byte of a small history, and bits in the
answers of peers, on a simulated clock.

Eight planted bugs were each caught: no fsync of a record, no checksum, the state committed before the
history, the history cleared before the marker, an unchecked seal, link or body hash, and belief in one peer.
