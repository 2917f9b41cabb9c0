# A validator at half speed overruns block H (open)

Found by a model that wrote none of the code, on 0.5.0.

**How it shows.** At 8,000 transfers a second, the first block of a fold took it 2,281 and 3,437 ms of 2,000.

**Cause, by reading.** H is sized by the old code's cost of a call, and the fold makes calls 1.7 times as dear. The leader's deadline aims at the whole budget, so nothing is left for noise.

**Not fixed.** To try: halve the calls of H when the new code folds.

**Test.** `known_issue_a_validator_half_as_fast_keeps_the_budget_in_a_full_block_h` in `crates/producer/tests/pace/main.rs`, expected to fail. With a tenth of noise, 4 of 20 modelled blocks take 101 to 105%. None overruns if calls cost as before.
