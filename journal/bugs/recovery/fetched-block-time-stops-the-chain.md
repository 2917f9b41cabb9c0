# A stopped chain never resumed after validators fetched a state with another block time

**Found by** seeds 8000013 and 8000051 of `features`.

**How it showed.** All validators but one were put back to height 0, after a change of the block time. They fetched the last state, and then said for good that they had just started. No block followed.

**Cause.** Consensus hears no votes while its node is far behind, and learns of fetched blocks only when the fetch ends. A new block time starts the catching up afresh, so installing that state dropped the very fetch that brought it. On a running chain a later fetch made up for that. A stopped one has nothing more to fetch.

**Fix.** Whenever catching up starts, consensus is told how far the node is. That also covers the other cause of such a restart, a witness that goes or returns.

**Cost.** One more look at the last seal in each such restart.

**Test.** `a_stopped_chain_resumes_once_a_quorum_has_fetched_a_state_with_another_block_time`, on simulated nodes. It was not tried on real processes.
