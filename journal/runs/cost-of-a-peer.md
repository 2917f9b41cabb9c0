# What each peer costs

## The problem

Each further peer cost a validator 0.65 ms a block in 0.5.0, against 0.27 in 0.2.0, on different machines. The target is 0.2 ms.

Among 120 idle validators, each sent 11.3 TCP segments with data and 3.6 kB to each peer for each block. Only three of those messages make the block.
A profile was flat: 38% in the kernel, of which half was switching and waking threads, and under 5% in signatures.

| Message | To each peer, in a 6 s block among 120 |
|---|---|
| A shard; two votes | 3 |
| Pings | 3 |
| The clock | 1 |
| The tip, asked and answered | 1.2 |
| The same again, to see who keeps up | 1.2 |
| Whether the peer stays, for the status page. **The answer listed all its links,** which is 32 kB at 1,000 | 1.2 |

## Options

| Option | By itself | Verdict |
|---|---|---|
| Votes go to 64 collectors, a peer is asked by a hash whether its links are ours, both polls slow down from 100 validators on, and a message wakes only its own loop | Among 250: 351, 369 and 380 ms a block in 0.6.0; 326, 337 and 356 with these. Among 500: 995 to 711 kB. The four were not measured apart | Kept |
| As few pings for 300 peers as for 60 | 321 to 291 ms among 150 | Kept. A frozen peer counts as connected for 25 s among 250, where it was 7.5. Leaders are skipped by their silence anyway |
| One thread for messages, and not two | 291 to 233 ms among 150 | Kept for more than 100 validators on two cores. Smaller networks move large blocks and states through those threads, and were not measured with one |
| A tree of aggregators | Not built | It adds two hops, and needs a fallback. A view's own leader is a collector, so collectors need none |
| Pass each shard to half of the peers | Not built | With a quarter away, 37% of the shards would arrive, and 33% are needed |
| Ask a sample for the tip | Not built | A quorum's answer is what bounds the age of a read |

The second and third rows are one run each, of a lightly optimized build on a busy machine. The first is `scripts/benchmarks/peers.py` on an idle 32-core machine, alternating with 0.6.0.

With all three, one run of fef68f21 took 163, 266 and 348 ms among 60, 250 and 500. That is 0.54 and then 0.33 ms a peer, so **the target is missed.**
Among 500 it was no better than the first row alone, which took 323 ms, against 372 for 0.6.0. What is left for each peer is the shard, the clock and the tip.

## Wrong guesses

- We expected the votes to matter most. They come in bursts, which are cheap. The messages that come alone cost more, since each wakes a thread.
- The cost is no straight line. In 0.6.0 it rose by 1.05 to 1.2 ms a peer from 60 validators to 250, and not at all from 250 to 500, where the machine was nearly full
  and each waking handled many messages. So a figure for each peer depends on the machine's load, and the earlier two do not compare with these.

## What it costs

A validator that is no collector gets each certificate a hop later. It also hears too few peers for the library to skip a silent leader, which leaves our own rule of eight in a row.
