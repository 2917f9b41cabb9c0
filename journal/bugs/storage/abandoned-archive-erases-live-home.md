# A restore erased a live home before it refused an abandoned archive

**Found by** a model that wrote none of the code, on real processes. With a snapshot from before an accepted loss and `--discard-newer`, the home went from block 251 to 100, and the command then failed.

**Cause.** The archive was checked against its own handovers and the snapshot. The home's were first used in the replay.

**Fix.** The archive's last seal must hold under the home's handovers too, before anything is replaced.

**Test.** `an_archive_fits_no_home_that_has_given_up_its_last_block`.

**`archive check` passed abandoned blocks too,** since it knew only the recoveries that the last file names. A follower of the live chain now leaves its handovers in such an archive, and readers take every chain file that continues the last file's: `a_check_fails_an_archive_that_ends_in_abandoned_blocks`.

**If the abandoned blocks included a change of validators,** neither chain file continued the other, and the check passed. Letting any recovery win would fail a sound archive for good, once a branch that was itself given up has left its chain file there. So the branch wins that has all of the other's losses and one more: `a_check_fails_an_archive_that_ends_after_an_abandoned_change_of_validators`.

**Limit.** If each of two branches has a loss that the other lacks, both are signed by the operators, and neither names the other. The same files arise whichever was signed last, so no reader of the archive alone can order them.
