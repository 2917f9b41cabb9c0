# A validator at half speed overran block H

Found by a model that wrote none of the code, on 0.5.0.

**How it showed.** At 8,000 transfers a second, the first block of a fold took it 2,281 and 3,437 ms of 2,000.

**Cause.** H is sized by the old code's cost of a call, and the fold makes calls about twice as dear. The leader's deadline aimed at the whole budget, so nothing was left for noise.
And it did not see the commit, which grew fivefold for each call, since a call stores all entries of each account that it folds.

**Fix.** A leader stops where the slowest validator would reach 90% of its budget, and in the first block of a fold 75%. [The limit on writes](burst-of-holds.md) counts the folded entries.
The spare time is a share of a full block, and no longer a third of the calls' room. So beside a long sweep a leader's slow moment cuts fewer calls than before.

Halving the calls of H was not built. It is too little where calls get three times as dear, as they did in one run, and too much for other code.

**Tests.** `a_validator_half_as_fast_keeps_the_budget_in_a_full_block_h` in `crates/policy/producer/tests/pace/main.rs`, where 4 of 20 modelled blocks took 101 to 105% before,
and `the_first_block_of_a_fold_allows_for_calls_that_get_dearer_on_some_machines`.

**Cost.** The first two or three blocks of a fold hold fewer calls. In two pairs of runs at 8,000 transfers a second on a busy machine, the fold went as fast as before. Its blocks held 27% fewer calls in one pair, and as many in the other.

**On real nodes.** The slowest block took 1,771 to 1,882 ms in three runs, with homes in memory. The margin is thin, and comes from the slow validator's noise in full blocks after H.
