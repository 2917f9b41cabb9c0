# The documented roll from 0.4.0 never got its permission to stop

**Found by** a model that wrote none of the code, on 0.5.0. `node may-stop` said "it cannot tell yet who votes" of a running 0.4.0 node, for ever.

**Cause.** 0.4.0 does not report who votes, and the missing field was read as "not yet".

**Fix.** The command names the release as the obstacle, and says what to check instead. Judging by 0.4.0's `peers` was rejected: it counts links, which a halted validator keeps, so a yes could stop the chain.

**Test.** `a_release_that_counts_no_votes_is_named` in `crates/tools/cli/src/node/ready.rs`.
