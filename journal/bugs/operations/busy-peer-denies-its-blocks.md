# A busy peer's refusal counted as its word that it had run no later block

- **Found by** a model, by reading. It was not seen on real processes.
- **Cause.** A node that wakes from a pause asks its peers how far they have run, before it answers a read. 0.7.0 refuses that question, which counts as no later block. A peer whose queue was full sent the same refusal, so the read could be stale.
- **Fix.** A busy peer leaves that question unanswered.
- **Test.** `a_busy_node_does_not_deny_the_blocks_that_it_has_run`.
- **Cost.** The read waits for another peer.
