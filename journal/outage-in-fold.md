# After an outage, blocks stay below the traffic that they carried (open)

Found by a model that wrote none of the code, on 0.5.0.

**How it shows.** A chain in a fold, with one validator at half speed, carried 1,861 calls a block. After all were down for 30 blocks it carried 1,614. Of 189,277 payments 45,299 were never accepted, and in one run of three 1,269 were accepted and expired.

**Cause.** A block takes up to an eighth more calls than fit in 75% of the budget, but only if that leaves none waiting. So a chain can carry traffic in that last eighth until anything leaves a backlog, and never after. The model shows this, and the two sizes above differ by about that much. It was not traced on the real chain.

**Not fixed.** Stretching under a backlog too would plan every full block for 84% of the budget, which blocks already overrun. Never stretching would only lower what the chain carries before. Either way, clearing 30 blocks of backlog needs room well above the traffic.

**Test.** `known_issue_behind_a_backlog_blocks_hold_the_traffic_that_they_carried_before` in `crates/producer/tests/pace/main.rs`, expected to fail: 34,000 calls a block before, and 31,750 after. It does not show the expiry.

With [the smaller room before a backlog shows](sudden-overload-expires-accepted.md), one more run had no expiry, and 35,487 of 189,641 never accepted. Expiry was rare before too, so that shows no cure.
