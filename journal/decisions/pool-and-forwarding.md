# The pool, and getting transactions to the leader

## The problem

A transfer sent to any of 60 nodes should make the very next block. An overload should be refused at the door, not accepted and left to
expire. A transaction on a parked item must wait without clogging anything, although only a leader can tell that it is parked.

## Where a transaction goes

Copies and signature checks below are counts, not measurements. Only the last row was built.

| Option | Copies sent, with 60 validators | Checks beyond the block's own | If the leader is dead |
|---|---|---|---|
| Keep it until this node leads | 0 | 1 | Waits up to 60 blocks in any case |
| Send it to everyone | 59 | 60 | No delay |
| Always the next two leaders | 2 | 3 | No delay |
| **This view's leader, and the next once the proposal is late** | 1 | 2 | The next has it before the timeout |

The node that accepted a transaction stays responsible. In every view it sends again what its latest executed block has not run (under a
backlog, only twice what blocks take of it). That one rule covers lost messages, dead leaders and abandoned proposals, with no acknowledgements. A leader drops its copy after three blocks.

## When to say no

A count alone cannot work. One node must be able to take the whole load, so it needs room for a few blocks. Sixty nodes with three blocks
each hold 180, which is past any expiry.

The first answer closed the door when blocks were half full and this node's oldest transaction had waited three. On 60 unequal
machines [57,010 accepted transactions expired](../runs/wide-area-faults.md#the-fourth-run). "Half full" was judged by the node's own capacity, and
the slowest machines size blocks. So a fast node never closed, took the retries of all the others, and held three blocks' worth while
it got a twentieth of each. That is our reading of the code. `sim/tests/nodes/overload.rs` shows the same with 16 validators whose blocks
hold under half of what they expect, offered three times that for 60 blocks, with retries down to 10 blocks left:

| Door | Accepted | Expired | Longest wait |
|---|---|---|---|
| By capacity and age (0.2.0) | 5,580 | 2,201 | |
| 7.5 times this node's mean in the last 4 blocks | 2,294 | 47 | |
| **7.5 times its share of the last 8, less while waits pass 8** | 2,047 | 0 | 8 blocks |

The second row was offered 4.6 times a block, through a wrong constant in the test. It failed in a way that we had not foreseen. Taking the oldest first
runs one node's transactions in a lump. That node's mean jumped, it admitted a larger lump, and the whole backlog grew to 21 blocks.
A mean over as many blocks as the wait cannot amplify a lump, and the wait itself is the one signal that all nodes share.

Run once with 60 validators and blocks of 370, for 36 blocks, the same test had none of 16,051 expire and a longest wait of 9. With blocks
over twice the size that nodes expected, none expired but one waited 24, probably because a leader then has room for only part of what it is sent.
A leader's own pace rules that out, unless a chain's block weight is small.

The shares of all nodes add up to one, so the bound holds for any number of them without a message. Having validators report their backlogs was
not built: it needs a new message to everyone, lets liars close doors, and tells a follower nothing. It would close the one gap left: a node
feels an overload only after two blocks, and until then must be able to take the whole network's burst.

## The order in a block

| Order | A node's old backlog, when others flood later | A validator back-dates a flood |
|---|---|---|
| Oldest first | Runs first | It takes every block |
| Oldest first, up to 1/(f+1) of a block a node (0.2.0) | Gets a twentieth of each block at 60 validators, and can expire | The others keep a share |
| Nodes in turn | Gets a sixtieth | It gets its turn |
| **Half by age, half in turn** | Gets half | The others keep their turns in half of it |

These are counts. The turns also give the door a sound signal: a full block holds something of every node that has anything runnable.

## Parked transactions

Leaders keep each node's order. So a node that sees a later transaction of its own finalized knows that an earlier one was left out. The
first time that costs nothing, since a lost message looks the same. Then it rests for 1, 3, 7 and 8 blocks. It does not count as a sign of
congestion, or one parked account would close the door to everyone.

## What we got wrong

- **A rest under a backlog never ended.** It moved a transaction to the back of the leader's order, where each block passed it over
  again. Now only a block that ran something at least as young counts.
- **Empty blocks during a backlog.** A run with 429s had two empty blocks and then one of 14,774. Our reading of the code: a full leader
  dropped a peer's early transactions, found room after a commit, and took its later ones. The peer read the gap as "parked" and let them
  rest. Now a leader that drops one ignores that peer for the rest of the view. The simulated overload test demands full blocks.
- **First come, first served meant the leader's own clients first.** Its backlog had always arrived before any forwarded copy, so under
  overload a transaction would have waited for its own node's turn. Each now carries the height since which it waits. A validator can lie
  about that, which gains it priority under overload and nothing else.
- **Checking forwarded transactions as they came** cost the leader its sweep: see [pace.md](pace.md).

## Who lost in the fifth run

[That run](../runs/wide-area-faults.md#the-fifth-run) had 1,637 payments that never ran. Its client did not note a 202, so the causes below are our reading. Each is now
set up in a test that fails without its fix, in `pool/queue/tests/` or `sim/tests/nodes/overload.rs`.

| Seen | Cause | Fix |
|---|---|---|
| A client that retried every 7 s lost half, and one payment on the giant account | The door was a race. Each block freed some room, and the fastest retries took it. Having waited counted for nothing | The room grows by up to a quarter over a transaction's last 16 blocks at the door |
| Three were accepted and expired | All three were signed at block 262, the last block from which any was lost. So the door opened with one block left for them, and took them after that block was built. In the test, 10 expired so on an idle chain | With one block left, it is refused from the middle of that block's time |
| The giant's payments ran as late as H + 29 | When its job ended, they went to the back of their node's queue, so that the leader would be sent them. Under a backlog a leader is sent only the front | They keep their places, and a node goes back in what it has sent whenever a wait ends |

The door goes by expiry because it is signed, and the same on every node. Remembering refused ids would work only for a client that returns to
the same node. A client can gain the extra room by signing a nearer expiry, at the price of fewer blocks in which to try. If clients offer more than
blocks hold for good, and never slow down, all of them reach that room and it is a race again. What it then accepts has the least margin, three times its wait.

We left the order in a block alone. It already gives half to the oldest across nodes, and the door makes sure of the time left.

A wrong guess: across a wide area a node turns to the next leader before it commits the block that ends a rest, so we expected a rested transaction
never to be sent again. It was only a block late, since the leader after that is served before the next rest begins. Going back fixes that too.

## A quiet member in a flood

Others sent 16 KiB memos to all four validators, 3,000 a second at most, with 2 s blocks that hold 1,767 of them. One member sent 100 small payments
a second to one node. Each row is one run of 40 s with real processes, on a shared machine.

| Flooding members | Version | Payments refused | Blocks waited: median, longest |
|---|---|---|---|
| 3 | 0.4.0 | 350 of 3,660 | 6, 8 |
| 200 | 0.4.0 | 2,458 of 3,800 | 7, 10 |
| 3 | Two lanes | 0 of 3,540 | 2, 3 |
| 200 | Two lanes | 0 of 3,540 | 2, 3 |

There were three causes. Room was counted in transactions, and measured by how many blocks took, which was few. A member counted as modest by the
average holding, which 200 flooders keep low. And what got in was forwarded and ordered behind every older memo. The ration of 7 MiB for each member helped only against one flooder.

Only the last option was built. The others were rejected by reasoning.

| Option | Fault |
|---|---|
| One queue, counted in bytes | Small payments get in, and still wait 8 blocks |
| The leader takes members in turn | Exactly fair. But a node learns that a transaction is parked from the leader's keeping its order, and could no longer |
| The same, and the leader says what it set aside | A new message, which followers and 0.4.0 leaders never send |
| Large ones count as 8 blocks younger | A first burst that takes over 8 blocks stops small ones for the rest |
| **A lane for each size, and the sender moves modest members to the front** | Thousands of members that flood with small calls look like ordinary overload |

The front is only a `since` of zero, so nothing changes on the wire, and a 0.4.0 leader honours it. It is limited to half of a node's rate. Without
that, members with nothing waiting would always be modest, and could starve all that was accepted before.

## One owner

A commit held the pool's lock over four passes through it, and threads that carry votes took that lock ten times a second. Finer locks would have
kept those threads waiting, only for less. Now one task runs jobs from a mailbox. A commit's work follows the block and not the pool: sums by expiry and
by arrival say whether any pass is needed.

The owner is a block behind for some milliseconds, and a client must never see a state without its outcomes. Waiting for the owner would put its queue into
the budget. So a commit leaves its receipts where the next reader files them, and a status is computed for the served height.

## A smaller rule for the room

The drain had 11 constants, and three states: idle, busy and overloaded. The room has 4, and two states. Two simpler rules failed the tests of
`sim/tests/nodes/overload.rs`, which allow no refusal in a burst and a wait of 12 blocks:

| Tried | Refused in bursts | Longest wait in an overload |
|---|---|---|
| A node's share of the size that the pace expected, with leaders taking those of one age in order of arrival | 53 | 14 blocks |
| Its share of what blocks really held, with the same order | 42 | 17 blocks |
| **The same, with those of one age taken from the nodes in turn** | 0 | Within 12 |

We blamed the room first, and the order was at fault: a leader receives each node's transactions in a lump. So the first rule was not tried with the right order.

## Oldest first

After an outage, what was signed during it all has one expiry, since no block moved the height. So no node can tell which payment is oldest, and
the client must send that first. The load generator backed off for up to 12 s, and its oldest batches, with the longest rests, came back last. It now
keeps what no node can answer for in one line. Expiry does tell age in an overload, so a near one gains room at the door, and up to 8 blocks in the order.
More would let a member pass everyone by signing near expiries.

At first the head start applied only behind a backlog. So the first payments back after an outage, which are the oldest, got none, and all the others passed them. The
slowest then waited 77 and 87 s in two runs.

## Against 0.4.0

`scripts/bench traffic` with a million accounts and 3,000 transfers a second, on four validators with two cores each. Other jobs shared the machine, at a load of 15 to 50 on
32 cores. Each version ran its own load generator, and the new one has the new pace, store and parallel calls too. So the rows do not show the pool's part alone.

| Measure | 0.4.0 | Now |
|---|---|---|
| A validator's core µs for each call, in three pairs of runs side by side | 64, 63, 68 | 61, 57, 59 |
| Of that, the threads that serve clients | 24, 23, 26 | 16, 15, 16 |
| Of that, gossip, consensus, the door and the pool | 18, 18, 19 | 23, 21, 22 |
| The worst block's finality p99 in those runs, from the first block on | 7.5, 7.9, 7.2 s | 7.5, 7.2, 6.8 s |
| The same with one validator killed | No clean run | 7.1 s |
| After all were down for 60 s: the slowest payment | 117 s | 75, 76 s |
| Blocks whose p99 was then over 10 s | 16 | 5, 6 |

The third row rose, and a profile did not show why. Signatures at the door are a third of it, and nothing else is over a twentieth. It now includes the threads for erasure coding.

## Outcomes by id

A hash map of full ids and outcomes would take over 60 bytes a transaction. We keep sorted runs of 16-byte records: 96 bits of a salted hash
of the id, and an index into the run's statuses. Five million take 80 MiB, and the last 100 blocks at 45,000 transfers a second 480 MB, by arithmetic. The salt is secret and differs at each start, so nobody
can make two ids share a record. By chance a lookup matches a wrong one about once in 2^74.

`expired` needs the transaction's expiry, which its id does not reveal. So only a node that held it says so. After a state sync it
forgets what is past its expiry, since that may have run in a block that the node never saw.

## Planted bugs

Five were planted together in one build. Tests of simulated clusters caught four, each by the assertion meant for it: voting before a block's
stamp, voting after a halt, serving while stale, and serving without a quorum's tip. They missed the fifth, a leader that takes its own clients
first, because four validators take turns too quickly for it to show. A unit test now pins the order.
