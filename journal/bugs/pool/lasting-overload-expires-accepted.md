# In a lasting overload, accepted payments expired

Found by a model that wrote none of the code, on real nodes with no fault. Sixteen members offered two to seven times what blocks held.

**How it showed.** Payments that a validator had accepted expired in 4 runs of 15, up to 95 of them. Those that one follower had accepted expired in 6 runs of 9, up to 423.

**At validators.** Nearly all had been accepted with two to four blocks left. A member with nothing waiting at a node goes to its front, which needed three blocks, as did an empty queue.
In full blocks, even the front can wait longer. In one run they had 8 to 16 left, which is not explained.

**Fix.** Under a backlog a node refuses whatever has under 8 blocks left. `under_a_backlog_what_could_not_outlive_a_few_lean_blocks_is_refused` shows it.

**Cost.** A client that signs for under 8 blocks gets nothing in at a node with a backlog.

## On followers

**Cause.** A follower's payments were admitted a second time upstream, behind that node's queue, and the follower had promised them by then.

**Fix.** It asks an upstream node before it answers (`crates/node/node/src/pool/confirm.rs`), through the route that every release has. It says `pool-full` only if no node can have taken this copy, and otherwise `answer-lost`.
It drops what it did not accept, so it never sends that later. Refused batches are no longer offered again at each tick, since a validator holds them already.

**Tests.** All of `crates/testing/sim/tests/nodes/overload/relay.rs`. `a_follower_accepts_nothing_that_its_upstream_nodes_keep_refusing` was the known issue's test.
The test of [the relay](known37-relay-starts-over.md) demanded that a follower accept what upstream refused. It now demands the refusal, and that those calls run only if the client sends them again.

**On real nodes.** In the finder's case with a payroll through one follower, on a very busy machine, 550 of the follower's accepted payments expired in one run before the fix, and none in three runs after it.

**Cost.** A round trip for each follower on the way. On one busy machine, the median answer through a follower took 5.9 ms for one payment and 48 ms for 500, where it took 2.7 and 19. The time until a payment is final was not measured.
A follower that is cut off took payments for 15 s, and now refuses them: after 3.3 s, and then 1.5 s, with its upstream nodes paused. One paused node of two delays the requests that are on their way by 1.8 s.
In an overload a follower checks the signatures of calls that upstream then refuses. A follower of 0.5.0 on the way still accepts by itself.

**Wrong guesses.** Refusing new payments once an upstream node has refused would not help the first burst, which is where the 423 were lost.
A fixed limit on the wait for upstream would fail every large array on a slow link, so a small request beside it tells whether the node is there.
