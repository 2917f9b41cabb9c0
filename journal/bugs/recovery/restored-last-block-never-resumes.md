# The chain does not go on from a last block that only a snapshot brought back (open)

**Found by** a model, on real processes, three times of three, and on 0.7.0 too. Over f validators went back to backups with their marks alive, and one was restored from a follower's snapshot. All voted, and no block came. A signed recovery cured it with no loss, and the guide now says so.

**Cause,** by reading. Consensus builds only on a block as it was proposed, with its view, its leader and its parent's commitment. Only `consensus/` holds that, and no validator had it.

**Why it is open.** A history cannot rebuild that form, since the parent's commitment is only in the parent's seal, which a snapshot lacks and some blocks never get. The library would have to start from a seal alone. No fix was built.

**Test.** `test_known_issue_the_chain_goes_on_from_a_last_block_that_only_a_snapshot_had`.
