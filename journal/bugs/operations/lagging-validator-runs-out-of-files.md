# A validator that lagged kept every block of the lag in consensus's storage

**Found by** a model that wrote none of the code.

**How it showed.** A validator with a slow disk fell behind while it ran. Its open files grew by three for each block of lag. With a limit of 1,024, consensus panicked at about 300 blocks. The node came back by itself, by discarding them.

**Cause.** The library stores every final block until the node has applied it, and keeps each file open. It did the same during a long replay or state sync.

**Fix.** Once the node is further behind than the blocks that peers keep (30 s, and 8 to 64 blocks), the library is given no votes and no certificates. To it that is a partition, which heals when the node has come near again.
It still hands over the blocks that it holds, and gives them to peers. The node fetches the rest by itself.

**Tests.** `consensus_keeps_only_a_few_of_the_blocks_that_a_slow_validator_has_not_run` and `validators_that_were_left_behind_vote_again_even_if_the_chain_has_stopped_for_them`, in `crates/testing/sim/tests/nodes/backlog.rs`.

**Cost.** A validator that far behind no longer helps to end a view. It could not vote to finalize before either.

**Not chosen.** Raising the library's floor past blocks that the node has not run. If all validators lag at once, that could remove the only copies of final blocks.
