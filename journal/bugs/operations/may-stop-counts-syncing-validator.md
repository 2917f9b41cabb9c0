# `node may-stop` counted a validator that was far behind

**Found by** a model that wrote none of the code.

**How it showed.** A validator woke from a minute's pause, about 120 blocks behind. A second later `may-stop` on another said yes, and stopping that one stopped the chain until the replay ended.

**Cause.** Any message on the vote channel counted as a vote. A validator that has fallen behind still signs, though it cannot finalize a block.

**Fix.** A validator asks each connected one for its latest block (`life/laggards.rs`). It counts as a voter only one whose last answer was within 5 blocks of its own.
`may-stop`, `node ready`, the notices and the metrics all read that count. Every release answers the question.

**Tests.** `a_validator_that_wakes_far_behind_counts_only_once_it_has_caught_up` and `a_validator_that_signs_but_has_fallen_behind_is_not_counted_among_the_voters`, in `crates/testing/sim/tests/nodes/serving.rs`.

**Cost.** One small request to each validator every 5 s, or less often with long blocks or over 250 validators. One that stops applying blocks still counts for 5 blocks and one such period.

**Not chosen.** Counting only votes to finalize: a slow but healthy validator skips them when the certificate comes first.
