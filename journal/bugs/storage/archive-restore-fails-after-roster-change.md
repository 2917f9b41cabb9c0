# A restore ran no archived block if validators had changed after the archive's end

**Found by** a model that wrote none of the code, on real processes. The archive ended at block 100 and a validator joined at 138. The restore replaced the home, and then failed.

**Cause.** The home knew that the epoch had ended, and so wanted every header back from its last block.

**Fix.** Where an epoch ends after the archive, a restore takes its blocks by their seals, as it takes the snapshot. The node still traces the epoch's end back to them when it catches up, before it serves.

**Test.** `an_archive_that_ends_before_a_known_change_of_validators_is_run_only_up_to_a_trusted_block`.

**Replaced.** That let a former quorum's forgery into a home. The restore now [runs only proven blocks](../../decisions/unproven-blocks.md), and still does not fail.
