# Constant restarts slow the sweep and payments more than they should

**Fixed** by [fixed limits](../../decisions/no-forecasts.md): validators stage on while the cursor waits for one of them, and it jumps afterwards.

**Two causes are fixed, and one is open.** `scripts/benchmarks/migration.py churn` shows it.

A migration should take at most twice its time with no fault, which was 18 s to v2 and 24 s for the fold. At `fb5e963`, seeds 1 to 3 took 44, 30 and 24 s, and 66, 49 and 62 s. Finality p99 reached 17.9 s.
Seeds 1 and 2 showed the same at `5ea7f54`, with one core a validator and 3 million accounts. Their logs gave the causes.

| Cause | Evidence | Now |
|---|---|---|
| A leader that took over from a paused one built at once. The view had ended 600 ms after the slot, and validators turned to the next leader only after 750 ms | Such blocks held 1,342 and 1,298 of 6,600 payments | It waits up to a quarter of its budget for them |
| A validator took itself for a slow machine, and asked the sweep to ease. It had timed its staging while it warmed its caches or was paused. A paused leader did not notice its pause at all | Blocks eased for validators that were back in 2 to 15 s of over 60 | It forgets those times, and needs half a slot of others |
| A validator that has just caught up has nothing staged, and one that misses blocks at full speed gains only while the sweep eases | Blocks of 29 to 67 steps beside an offer of 0 to 2, where others had over 200 | **Open.** Ignoring its offer would leave it behind, and so spend the margin of f |

`known_issue_every_block_keeps_half_the_pace_after_a_short_restart` shows the last, as does `known_issue_three_blocks_keep_their_pace_after_a_short_pause` on whole nodes. For the same reason [over f can be behind at once](seeds-of-the-new-pace.md#the-long-migration), if restarts come faster than returns (K138). Payments that were sent to a paused validator also wait for the client's timeout of 5 s.
They are over 1% of a migration of four blocks, and were under 1% of 0.6.0's 21.
