# A validator declines the shards that it does not need

**Decision.** In each view a validator asks only its nearest reliable peers for their shards, a quarter more than a block takes, and asks all if the block is late. The code, the votes and the blocks are as before.

## The problem

On 60 two-core machines a leader ran its block in about 380 ms, and the same host took 750 as a voter. A profile showed why. A block is coded into 60 shards, of which 20 rebuild it, and each validator sent its shard to all 59 others. So it began the block after a third of that traffic. For the next 350 to 400 ms, or 700 in a payday, the block had only a third of the machine. Each validator sent 14 MB for a block of 4.

The limit is one block's size for each validator, all of it before the block begins. The leader must still send three.

## The options

| Option | Sent for a block of 4 MB | Verdict |
|---|---|---|
| Every shard to all | 12 MB | As it was |
| A code with less redundancy | From 4 | A quorum has only f + 1 honest shards, so a notarized block could be lost |
| [The calls ahead](work-ahead.md), and a block that names them | About 5, mostly before the slot | A new protocol, in which votes no longer show that a block can be had. Not built |
| Saying "enough" once the block is rebuilt | Nearly 12 | The word takes longer across a region than the sending does. Not built |
| A fixed set of suppliers, by place in the committee | 4.8 | A validator would wait for shards from the far side of the world, and a release that knows nothing of it could not ask again. Not built |
| **Each validator names its suppliers in each view** | 4.8 | Built. It costs one small message to each peer in a view |

A standing order would save those messages. But it would outlive a restart or a downgrade of its sender, which would then get too few shards. An order for one view can fail only towards more bytes.

Each order echoes the clock in the peer's last one, which gives the round trip with no further message. Peers that are about equally far are taken in turn from the validator's own place, so that the fastest hosts of a region do not serve everybody.

## Measured

Twenty live validators shared ten cores, with 10,000 calls a block and packets of 1,500 bytes. Each wanted 8 shards of 18. Every answer was right.

| Shards | Sent by a validator, MB a block | A voter's median block, ms | The median block's finality p99, ms |
|---|---|---|---|
| To all | 6.3, 6.3, 6.3 | 353, 404, 555 | 6,542, 6,611, 7,837 |
| Declined | **3.0, 3.0, 3.2** | 326, 404, 903 | 6,483, 6,618, 7,636 |

The variants took turns on a busy host. Both runs of the third pair overran the budget twice, probably because of other work on that host. **So these runs show half the bytes, and no gain in time.**

A gain in time is expected only where sending is dear. On one machine's loopback it is cheap, and that kernel could not delay packets. So no run here had distances, and the choice of near peers has only its unit test.

Among sixteen validators of which four ran 0.9.0, the old ones got and sent every shard, and all carried a checked load.

## What it costs

- If more suppliers fail at once than the margin, which is 5 of 24, that validator's block is 1.5 s late, once. The view allows 5.3 s. In the simulator, a needed validator lost five of its seven suppliers, and the block kept its view. Without faults nothing was later.
- Byzantine neighbours can do that to a validator in one view of five, since it declines nothing for four views afterwards. They could already hold up their own views.
- One Byzantine validator can vote long before a proposal, so that all ask for every shard. That brings back the old traffic.
- A region that is nearest to many sends more than the mean, and at most what it sent before.
- A validator keeps its last two shards.

## A wrong guess

I took "the block has come" from the library's request to verify it. In a live run one validator asked for all shards while the chain was on time. A block that the others make final first is never verified, which is the likely cause, so its delivery now counts too.
