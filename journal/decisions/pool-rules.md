# The pool in six rules

[Reservations](reservations.md) have since replaced its forecast, its rounds and its file of shares.

## The problem

[The old pool](pool-and-forwarding.md) had about 30 heuristics, and three Expiry bugs stayed open after four rounds of fixes. It accepted and refused by prediction, and what it refused waited outside in no order.
On 60 machines, 102,327 payments never got in after a power loss. Now a node keeps every valid call, and the prediction only chooses the answer. [The manual](../../docs/internals/pool.md) has the rules.

## The choices

| Question | Chosen | Why |
|---|---|---|
| The new answer | 503 `queued` | 0.6.0's clients resend the same bytes after any 5xx. A 429 says that the copy was not taken, which would invite signing afresh |
| One queue on all validators, or forwarding | Forwarding | [Both were built](../../experiments/pool-relay). Relaying sent 48 copies of each call among 49 validators, and restarted leaders made empty blocks |
| What a node forwards in a backlog | The front by rounds, and the oldest | By reasoning: each of 60 nodes sees a sixtieth of a member's queue, so its own fair order holds too few of the busy members' calls |
| Deficits for each member | None. Rounds start afresh in each block | Oldest first within a round rotates small members without any state, and evens out errors in the shares |
| Charging | By size | A leader cannot know a call's weight before it runs. Trials of weight limit only what is accepted. So a flood of small, heavy calls gets more of the spare time than its due |

## What failed

These come from the crate's tests, which run up to 300 real queues against each other.

| Tried | Result |
|---|---|
| Every round in proportion to the shares | A flood's share crept up while it lasted, and a later payday of 10 blocks took 31, where half the room gives 20. Later rounds are now equal |
| Accepting for a third of the node's rate | With 200 flooders on 60 nodes and blocks a fifth as large as expected, 553 accepted calls expired. At a seventh none does |
| Only accepted calls open a block | A usual member that was queued once stayed behind 200 flooders' older calls, for 54 blocks. Round 0 now goes by lateness, and it waits 3 |
| A large call counts as small in its last 10 blocks | A flood of memos then pushed out a quiet member. A share's three standard deviations now make room for a member's usual large calls |
| Calls of one expiry in the order of their places at their nodes, and equal rounds right after the first share | On real nodes the slowest payment after a minute's outage took 74, 78 and 82 s, and 85 to 93 s in a fold. Waits stayed level while blocks held four times the traffic, since busy members ran only at their usual rate. Labels now carry the time of arrival, and rounds 2 to 5 give a second share |
| That second share in one round | Beside the busiest member's flood, a small member's extra call took 3 blocks |

## What it costs

- A 202 is rarer. Of a sudden flood over 16 nodes, under 3 blocks' worth is accepted, where 0.6.0 took over 10. The rest is queued, and over 45 blocks' worth runs.
- A quiet member's new calls pass a general backlog. In the test with 60 nodes, an outage of 30 blocks, and blocks of 89% and then 104% of the traffic, 613 of 68,250 calls expired while queued, until [overdue calls got places of their own](../bugs/pool/accepted-expire-in-short-blocks.md).
- A new chain has no usual volumes, and neither has a node that has just fetched its state. A node that restarts in a flood takes that flood for usual.
- A client that resends a queued call to other nodes makes each of them hold and forward it.

## On real nodes

Four two-core validators, 3 million accounts and 3,000 transfers a second, with three networks side by side on 32 cores. This was before labels carried the time and before the second share. Their gain has not been measured.

| `scripts/benchmarks/outage.py` | 0.6.0 | These rules |
|---|---|---|
| The slowest payment | 79, 82, 92 s | 74, 78, 82 s |
| Blocks with a wait over 20 s | 9 to 10 | 5 to 6 |
| In a fold: the slowest payment | 81, 81, 81 s | 85, 91, 93 s |
| In a fold: payments that never ran | 0 | 0 |

With 1 s blocks, a fold, one validator at half speed and an outage of 30 blocks, 53,159 of 187,629 payments never ran. Blocks held 739 calls even before the outage, against 2,000 offered, so no order could have saved them. That run shared its disk with two floods, and 0.6.0 was not run beside it.

Beside one member's flood of 25,000 a second, all others' payments ran, but their p99 was 21 s. That was not traced: both clients shared two cores. On one-core validators with a flood of 14,000, three times what blocks held, it was 1.5 s.

## After the last changes

At c2547d5c the slowest payment after 60 s of outage took 76.1, 78.0 and 77.6 s, which misses 75 s. Two of those runs had one block over the budget, which was not traced.
`outage-in-fold` then held beside a control, and lost none of 188,136 payments. 0.6.0 held too, so that run shows no regression and no fix.

## The rules with their constants

A transfer costs 1, a call of 1 KiB costs 4, and each further 1.5 KiB adds 1. A call is late once it has waited one block longer than *soon*, which is two blocks, or as many as come in 2.5 s if that is more.

A member's **share** is its mean cost in about the last 32 blocks, plus three standard deviations, plus an even part of a quarter of all traffic.
A block that was nearly full or left a backlog counts a sixty-fourth as much, so a flood hardly raises a share. After a start, a node reads the shares from its stored blocks.

| Round | Runs, oldest first |
|---|---|
| 0 | The share of each member that has no late call |
| 1 | The share of each other member, and one transfer at least |
| 2 to 5 | A quarter of each share, and one transfer at least, so that busy members can catch up |
| Each further one | One more transfer's cost of every member |

So a member that sends as usual makes the next block, and those that send over twice as much divide the rest equally. After an outage everybody is late, and the oldest calls go first.
A call is as old as its arrival, or older if it expires within 50 blocks of that.

After round 0, accepted calls get every other place, with the nodes taking turns. So what a node has accepted runs in time, even if another validator lies about the calls that it forwards.

A node answers 202 if all of these hold, and otherwise 503 `queued`. The call is kept either way.

- The member has no late call at this node.
- The member has at most eight transfers waiting here, or a share for each block that comes soon. Or else the whole queue fits those blocks, and the last block had room and left nothing late.
- The node's accepted calls would run before this one expires, even at a seventh of the node's rate. The member's own calls count twice.

A node's **rate** is an even part of a block, or what recent blocks took from it if that is more. An accepted call can therefore expire only if blocks suddenly hold far less than expected on a chain where every node is flooded, or if it sleeps for most of its life or until a repair.

A smaller run at f2d7c09f, with one-core validators and 1,000 transfers a second, took 76.6 s and shows where the time goes. The first block came 2 s after the start, before clients had resent anything, so it held 274 new calls.
The second held 13,037, but not all of the oldest, so some of those ran in the third, 14 s after the start. Probably members' shares filled the second, since no block had yet made anybody late.
A first block that waited about 2 s for the resends might save 4 s. That was not built, since it touches the timeouts of every restart.

At 4a8cfe76, three full-size networks ran side by side for each row. No block overran, and every check held. The limit of 75 s is still missed.

| `outage.py` | The slowest payment | Payments that never ran |
|---|---|---|
| With no migration | 77.0, 78.5, 76.8 s | 0 of about 360,000 in each |
| In a fold | 79.4, 76.9, 78.1 s | 0 of about 630,000 in each |
