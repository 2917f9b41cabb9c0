# Moving a block's work into the idle part of its slot

**Decision.** A leader sends the keys that its waiting calls name, and every validator loads those records before the block comes. The calls themselves are not sent ahead, and not run ahead. No block's result or validity changed.

## The problem

On 60 two-core validators a block of 20,000 standard calls took 580 ms on the median host, and 1,100 ms in a payday, while the machines were idle for over half of each slot. A machine of 8 GiB holds a tenth of the tiles of 20 million accounts, so a block spent over a third of its time reading, checking and hashing tiles.

The limit for any hint of keys is the block with every tile in memory, which took 15.3 core-µs a call in one run.

## The options

`transfer_blocks` ran on two cores with AVX-512 IFMA, with 20 million `standin` accounts and 256 MiB of tiles. The variants took turns, on a host that was very busy otherwise, and every header was checked. Keys came in 20 rounds, of which the last was too late. A sixth of the calls were too late.

| Sent ahead | Core-µs a call in the block | Median block, ms | Gain over the row above | Core-µs ahead | Bytes a call |
|---|---|---|---|---|---|
| Nothing | 29.9, 26.7, 25.0 | 319, 281, 273 | | 0 | 0 |
| **Keys** | 19.2, 19.2, 19.1 | 208, 209, 203 | **1.56, 1.39, 1.31** | 9.9, 10.6, 9.4 | 9 |
| And calls, for their signatures | 18.7, 15.9, 17.8 | 213, 177, 192 | 1.03, 1.21, 1.07 | 17.5, 14.5, 16.8 | 190 |
| And run in pieces | 9.6, 8.7, 8.1 | 107, 97, 89 | 1.96, 1.82, 2.20 | 24.1, 22.5, 19.9 | 190 |

The leader also pays 1.7 core-µs a call to find the keys. The last two rows are [an experiment](../../experiments/calls-ahead), which sends nothing.

| Other cases, one run each | Without keys | With |
|---|---|---|
| A payday's block of 39,000 calls, in core-µs a call | 26.4 | 17.3, and 10.0 ahead |
| The keys of headers alone, against those of entries too | 18.4, for 5.4 bytes a call | 17.7, for 9.4 |
| Every tile in memory | 15.3 | 17.2, and 2.5 ahead |
| Four live validators with the memory of 8 GiB, two of which gave no hints: a voter's median of 24 blocks | 356 ms for 20,633 calls, at worst 655 | **243 ms** for 19,309, at worst 412, and 207 ms ahead |
| Four live validators with all tiles in memory: the median block's finality p99 | 6,358 ms | 6,370 ms |

Live, that is 1.37 for a call, and every answer was right. Where all tiles are in memory the look-ups gained nothing, so a validator now skips the headers there.

**Calls ahead lost.** Signatures are only 3 core-µs a call with IFMA, and a live node already checks them in the block's gaps. A leader cannot send 4 MB to 59 peers, so each piece would go through one relay, and every validator would send and receive the block once more. The profile of 60 machines puts that at 0.3 core-s a slot, to move 0.05.
For the bytes to travel only once, a block would have to name its calls and not hold them. A quorum's votes would then no longer show that its bytes can be had, which is a new protocol with a new way to stall. [Declining shards](declining-shards.md) saves over half of the bytes without that.

**Pieces would halve the block again, but only a calm one.** A block runs its sweep, its scheduled calls and its motions before any payment. So a leader would have to fix those, its stamp and the order of most calls, seconds early. In a migration the chunk's end depends on reports that come late. In a payday the order decides whose reserved place is kept, and those claims come late too. These are the blocks that overrun.
It also needs the calls ahead, and a half-run block that lives across the producer's jobs. It was not built in a node.

## What keeps a hint harmless

- It only warms caches, which check every hash as they do for a block. The leader's block takes late calls as before.
- A validator follows one leader in a view, for at most twice a full block's transfers in records, 24 MiB and half a budget. A liar can push useful tiles out, as a block of cold accounts can. The hints of a failed view are dropped.
- It loads 512 records a thread at a time, on low threads, and starts no piece while a block runs or waits for staging. The trial and the stager have the same priority. They stood still for that work when it was in the block.
- A leader sends 24 MiB at most to all peers together. Among 1,000 validators that covers about an eighth of a standard block, by arithmetic.
- 0.9.0 drops the message. Sixteen validators, four of them on 0.9.0, carried a checked load together.

## The gauge

A leader may give no hints, so the gauge adds the work ahead to the block's time. Its wall time was 207 ms where the block was spared 112, since small pieces leave cores idle and give way to clients. Adding that would have understated the machine by a fifth.
So the gauge takes the processor time over the cores, plus any wall time beyond the whole processor time, which may be the disk's. `ahead_ms` stays the whole wall time.
A starved machine looks like a slow disk by that rule. On overloaded shared cores a few entries took 345 and 655 ms where they usually took 20, and the gauge would then say too little.

## Wrong guesses

- The first live run showed no gain, and 102 ms of work ahead. That machine had memory for every tile.
- The calls' signatures looked like the next gain. The 60 machines showed that a voter loses far more to the block's own travel.

## What stands in the way

With keys, a block is 9.2 core-µs a call of running, 5.0 of roots, 3.1 of signatures and 1.7 of commit. Only pieces would move more of that.
In a migration the hints load the parent's tiles, so those in the range that the block then splices are loaded in vain. That was not measured.

Whether hints slow the trial or the stager on a half-speed host was not measured either. Three runs of `capacity.py --migrate --slow` on a very busy host were stopped at their time limits, after H - 1 and before F, and left no logs. One had 20 million accounts and 270 s. Two had 5 million and 148 s, and one of those gave no hints.
