# A 202 is a reservation

## The problem

[The pool of 0.8.0](pool-rules.md), which is kept as [an experiment](../../experiments/pool-forecasts), forecast what blocks would hold, from the pace's own forecast, and divided that by seven. It needed rounds, urgent places, hastening and a file of shares, and still had five known issues.
On 60 machines the median payment took 6 s and the slowest 110. Now a block's limit is replicated state, so the pool can count. [The manual](../../docs/internals/pool.md) has the rules.

## Why an accepted call runs

A node accepts a call only if all that it has accepted weighs no more than its part times the call's *sure blocks*. Those are the blocks of its life, less the most that f leaders can build in it, less two for a node that lags.
After each block the node checks that again for every deadline, and claims its part for the first calls if it would soon fail. From the last block at which it held, every honest leader takes that part, and there are enough of those.
The parts add up to three quarters of a block. Scheduled calls take a tenth of a block that payments would fill.

With 50 blocks of life there are 35 sure ones on 4 validators, 31 on 16 and 29 on 60.

It rests on three things. Calls weigh about what they are charged. At most 24 faulty leaders come in a row, which is all of f up to 75 validators; with 150, f empty blocks would outlast any usual life.
And the eighth for busy nodes is shared, so a lying validator can take half of it, and a client that sends every call to every node makes each count on it.

## The choices

All figures are from the crate's model, which runs up to 300 real queues against each other.

| Question | Chosen | What lost, and why |
|---|---|---|
| When a reservation is served | Only when the call could not safely wait | Half of every block for accepted calls, as first proposed. A flooder's accepted calls then take that half, and usual traffic of 76% no longer fits. By reasoning |
| A fixed block for each call | None. The node recomputes what must run | Booking the latest free block reverses an array's order. By reasoning |
| How a backlog is ordered | Oldest first, up to shares that are scaled to the block | Shares of the usual volume, as in 0.8.0. Small members' margins then take the spare room, and the busiest carry the whole backlog |
| Shares in the state | No. A start reads its last calm blocks, and a node with none gives everybody a sixth | It would rewrite a record of every member in each block, and protocols 1 to 5 would still need this |
| A call's weight | Its face times its member's price, from blocks and from a few trials | Running every call at the door, which costs as much as its block. Charging inside the block, which would tie the executor to the pool |
| One node that carries everything | An eighth of each block follows what nodes carried in calm blocks | An equal part alone holds 0.3 blocks on 60 validators, and usual traffic is 0.66 |

| Case | 0.8.0 | Now |
|---|---|---|
| All send twice their usual for 20 blocks, on 60 nodes: the longest wait, where the order of arrival gives 13 (K140) | 22 blocks | 16 at most |
| One member's calls become ten times as heavy: the others' longest wait (K139) | 19 | 2 at most |
| An outage of 34 blocks, and no node has a block to learn from (K126) | Payments expire | None does |
| Blocks' worth of a burst that is accepted, on 16 whole nodes | Under 3 | Over 10 |
| Every node is flooded, and f leaders in a row take nothing, on 4, 13 and 60 nodes | Not tested | No accepted call expires |

The same model at half of the bad day's size had 60 nodes, 4,000 Zipf members and blocks of 1.5 times the usual traffic, which doubled for 20 blocks.
At the worst time the median call waited for 8 blocks and the slowest 11, where the order of arrival gives about 8. All but 14 of 633,600 calls got a 202. A leader was sent up to four blocks' worth.

## What failed

| Tried | Result |
|---|---|
| The shortest queues get the first eighth of a block in one piece | In blocks that end early they got most of it, and 564 to 2,236 payments of an outage expired. The lines are now mixed |
| A node's extra part follows what the last blocks took from it, also in a backlog | Nodes peaked at different times, and together booked 87% of each block. 21 accepted calls expired. It now changes only in calm blocks |
| Claims in the order of their age | With parts of about one call, some nodes got two and others none. Nodes now take turns |
| Claims as late as the proof allows | On four validators a call ran 4 blocks before its expiry. A call now never counts on the last quarter of its life |
| A member with a queued backlog still gets 202s for ten blocks | Its accepted calls passed its queued ones, and 23 to 209 of those expired after an outage |
| Only the guarantee protects an accepted call | A validator that backdated one member's flood kept that member's three calls at other nodes waiting. A node now claims a few late calls at once |

Reading the finished code showed one more fault. A peer's label could backdate a call at the node that had accepted it, and so reorder that node's claims. Each claim now keeps its own node's time.

## Blocks that fuses cut

At first, accepted calls expired if every leader's fuse kept its blocks far below the limit. 0.8.0's margin of seven had covered blocks of a fifth.

| Option | Verdict |
|---|---|
| A margin again | By arithmetic: blocks of a fifth run ten blocks' worth in a call's life, and a burst of that size must get its 202s. No room is left for a second member |
| Size the parts by the last blocks | A flood is accepted before any block has been cut |
| **The fuse keeps out no claimed call** | **Taken.** The proof above then needs nothing of a leader's speed. A 202 is promised on every machine, and the budget only on the minimum one |

The shortest queues keep their places beside the claims, and shares shrink with blocks that are cut. Without that, floods kept other members' calls from a 202 for up to 50 blocks.

One case of 0.8.0 still fails. With no calm block known, each member's share is a sixth of the limit, so one flood takes two thirds of a quarter, and busy members go without a 202 for 36 blocks. Shrinking the shares in proportion left it at 30 or 36, and cost five payments of an outage.

## More than 24 faulty leaders

A leader that is absent uses up none of a call's life, since no block is made. One that makes blocks without the call does. Leaders take turns in the order of their keys, so an operator can choose its place, and no odds protect a call.

| Option | Verdict |
|---|---|
| Count all f leaders | It is exact. But from 145 validators on, no call with the usual life of 50 blocks would get a 202, where clients of 0.8.0 get one |
| Shuffle the leaders | With a third of 1,000 faulty, about one run of 50 leaders in 100 still has more than 24 of them, by arithmetic. And it helps only if faults are chosen before the order |
| Voters refuse a block that leaves out overdue claims | The only cure, since a refused block uses up no height. All must hold the same claims, or one liar stops the chain, so it needs a reliable broadcast in consensus. Not built |

So it is a known issue. The call's status says `expired`, and a client with a payment id signs it again by itself.

## What it costs

- A leader below the minimum machine can pass its fuse, and its budget, for claimed calls.
- In a backlog an accepted call can wait for 40 blocks. 0.8.0 promised about five, and queued far more.
- On dozens of validators, a node that suddenly gets all the traffic queues part of it in the first block. It cannot know that the other nodes have not got as much. Those calls still run within two blocks.
- A call with fewer than f + 3 blocks left is only queued, since f leaders could take nothing.
- A validator that lies about its claims gains its equal part and an eighth: 28% of a block among four.
- Many members that all turn to heavy calls at once, with under 16 at each node, are undercharged until a block has run some.
- A chain whose blocks are always over seven eighths full learns no shares.
