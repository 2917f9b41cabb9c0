# A late verdict made a validator understate the blocks that it had run

- **Found by** a model, by reading, and shown in the simulation with the order forced.
- **Cause.** A node that wakes from a pause asks how far its peers have run. They answered with their head, which moves back when consensus asks about a block after its child. The child could be final elsewhere, so a read could be stale.
- **Fix.** They answer with the highest head that they have had.
- **Test.** `a_late_verdict_on_its_parent_hides_no_block_that_a_validator_has_run`.
- **Cost.** If that block is dropped, such a read waits for the one that replaces it.
