# Accepted payments expired in 250 ms blocks

**How it showed.** `scripts/benchmarks/short_blocks.py 250ms` offered about 825 calls a block where blocks held about 500. In two runs 2,603 and 8,089 payments got a 202 and never ran. A third, on smaller machines, lost 451.

**Cause.** Round 0, the shares of members that are not late, had no bound, and accepted calls got their places only after it. When blocks hold less than the usual traffic, just so many members turn late that the others fill the block.
So late calls got nearly nothing. Short blocks made that easier, since a call is late only after 11 of them, but the pool's own network lost accepted calls with 6 s blocks too.

**Fix.** A call that has waited for half of its life is overdue. Overdue calls get three places for each one of round 0, accepted ones first.
That is limited to each member's share, and to a seventh of each node's even part for accepted calls beyond the shares. So neither a flood nor a validator that lies about ages gains more.
A call with under a second left is only queued, since it may not reach a leader in time. That one was found by reading.

| Validators, block time, calls that blocks hold of 455 offered | Accepted calls lost in 150 blocks | After, in 100 |
|---|---|---|
| 4, 250 ms, 400 | 132 | 0 |
| 20, 250 ms, 275 | 695 | 0 |

The small run on real nodes then lost none. Its blocks were as much too small, and a third of its payments expired, but all of those had been told `queued`.

**Wrong guesses.** I first blamed resends that were accepted shortly before their expiry, but most were lost without any resend.
Half of a node's even part, or two sevenths, let a flood with a near expiry delay other members for 7 and 4 blocks.

**What it costs.** In a lasting overload of all members, round 0 keeps only a quarter of each block.

**Tests.** `nothing_accepted_expires_while_blocks_hold_less_than_the_usual_traffic`, `a_strangers_accepted_burst_runs_though_blocks_then_shrink` and
`no_payment_expires_after_an_outage_of_60_nodes_with_no_room_to_spare` fail without the fix. The last was a known issue with the same cause.
