# A validator that lags keeps every block of the lag in consensus's storage

**Found by** a model that wrote none of the code. **It is open.**

**How it shows.** A validator with a slow disk fell behind while it ran. Its open files grew by three for each block of lag. With a limit of 1,024, consensus panicked at about 300 blocks. The node came back by itself, by discarding them.

**Cause.** The library stores every final block until the node has applied it, and keeps each file open.

**Why it is not fixed.** The cure is to raise the library's floor past blocks that the node has not run. If all validators lag at once, that could remove the only copies of final blocks, so it needs a rule for when it is safe. None was tried.

**Test.** `known_issue_consensus_keeps_every_block_that_a_slow_validator_has_not_run`, in `crates/node/tests/node/backlog.rs`.
