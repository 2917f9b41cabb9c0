# A busy peer's refusal counted as its word that it had run no later block

- **Found by** a model, by reading. It was not seen on real processes.
- **Cause.** A node that wakes from a pause asks its peers how far they have run, before it answers a read. 0.7.0 refuses that question, which counts as no later block. A peer whose queue was full sent the same refusal, so the read could be stale.
- **Fix.** [No refusal counts any more](../governance/k94-tip-misses-a-final-block.md), whatever its reason.
- **Test.** `validators_that_restarted_after_voting_confirm_no_tip_before_that_block`, whose peers send the same refusal.
- **Cost.** The read waits for another peer.
