# A short pause in a migration makes later blocks overrun (open)

Found by a model that wrote none of the code, on 0.5.0.

**How it shows.** After a pause of 16 s in a fold with 6 s blocks, a validator took 3,023 and 2,866 ms of 2,000.

**Cause, by reading.** Leaders assume that a silent validator has staged 80% of its usual steps, block after block, though its reserve lasts about one. It then sweeps them unstaged.

**Not fixed.** To try: count a silent validator's last reported reserve down by the steps that blocks take.

**Test.** `known_issue_a_validator_that_was_paused_for_under_three_blocks_keeps_its_budget` in `crates/node/tests/node/staging/overruns.rs`, expected to fail. On modelled costs a block takes over twice the budget, so it needs no fold.
