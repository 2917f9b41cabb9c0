# A sudden overload was accepted, and expired

**Closed by [the new rules](../../decisions/pool-rules.md), under which its tests pass.** The rest describes the pool that they replaced.

Found by a model that wrote none of the code, on 0.5.0.

**How it showed.** Four validators were offered 10,000 holds a second with 16 KiB memos, where blocks carried 500. Of 82,282 accepted, 24,115 expired, all from the first two blocks.

**Causes.** A node expected a block to hold the protocol's 64 MiB of large calls, whatever its weight and the pace allow. And until it saw a backlog, each node took nearly four blocks' worth, which with over 13 nodes is more than any expiry.

**Fix.** The room for large calls follows the weight of the common calls that the pace allows. Before a backlog shows, a node takes an even share of a block, or what it has been getting, for about two thirds of the blocks that the call has left.

**Tests.** `nothing_accepted_expires_in_a_sudden_overload` in `crates/testing/sim/tests/nodes/overload.rs`, where 780 of 2,480 expired without the fix. `nothing_that_is_accepted_before_an_overload_shows_expires` in `crates/node/node/src/pool/queue/tests/`. Seven older tests there fill an idle node among 20, which is what the fix refuses, so they run among fewer, and an eighth expects the smaller room. Two tests in `serving.rs` had nodes accept 300 calls where a block runs one and they expire in 90. They have larger blocks, and four times the flood.

**On real nodes.** In one flood of 20 s each on a busy machine, none of 11,107 accepted calls expired, and on 0.5.0 23,548 of 49,299. The first tester flooded for 120 s.

**Cost.** With eight validators or more, an idle node takes a smaller burst at once: 0.44 of a block among 60. A block later it has its full room. A near expiry needs a shorter queue than it did.

## Dear calls

A node still judged a call by its size, so a sudden flood of calls that cost several times what others of their size do was accepted and expired.

**Fix.** A node tries about one new call in 32 on its own state, as well as the first two and the one after a surprise. The next calls take room in proportion to the last eight weights, without the highest.
Trying every call would have run each once more on the pool's one task.

**Tests.** `nothing_expires_in_a_sudden_flood_of_dear_calls`, which now tells the queue the weights, `nothing_expires_when_calls_suddenly_get_dear` and `dear_calls_that_blocks_carry_are_not_refused` in `crates/node/node/src/pool/queue/tests/`.
`nothing_accepted_expires_in_a_sudden_flood_of_batches` runs on 16 simulated nodes.

## Many followers

Each follower took a validator's share, and no node can count them. [A follower now asks upstream first](lasting-overload-expires-accepted.md#on-followers).
`nothing_accepted_expires_in_a_sudden_flood_over_many_followers` floods 48 of them on 16 simulated validators.

**Still open.** A flood of calls that are slow for their weight can be accepted in its first two blocks and expire. Only the slowest validator's time on them would show it.
`known_issue_nothing_expires_in_a_sudden_flood_that_no_node_can_measure` shows a node whose share is a fifth of what it can know.

Two fixes were considered for that, and dropped:

- **Timing the trials.** On real nodes in a fold, on a busy machine, 3,000 trials of standard traffic took 1.1 times their weight in nanoseconds at the first decile, 3.5 times at the median and 6.4 at the last decile. One in a hundred took over 9 times, and on a half-speed validator over 240.
  So the noise is as wide as the fivefold cost that it should show, and a trial has no commit. It would refuse traffic that blocks carry.
- **A smaller first room.** The test needs a node to take 250 calls at most, where `a_flooding_member_leaves_room_for_others` needs it to take 300 of the same calls in the same state. Any room fails for a call that is slow enough.
