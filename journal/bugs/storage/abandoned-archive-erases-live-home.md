# A restore erased a live home before it refused an abandoned archive

**Found by** a model that wrote none of the code, on real processes. With a snapshot from before an accepted loss and `--discard-newer`, the home went from block 251 to 100, and the command then failed.

**Cause.** The archive was checked against its own handovers and the snapshot. The home's were first used in the replay.

**Fix.** The archive's last seal must hold under the home's handovers too, before anything is replaced.

**Test.** `an_archive_fits_no_home_that_has_given_up_its_last_block`.

**`archive check` passed abandoned blocks too,** since it knew only the recoveries that the last file names. A follower of the live chain now leaves its handovers in such an archive, and readers take every chain file that continues the last file's: `a_check_fails_an_archive_that_ends_in_abandoned_blocks`.

**Open.** If the abandoned blocks include a change of validators, neither chain file continues the other, and the check passes: `known_issue_a_check_fails_an_archive_that_ends_after_an_abandoned_change_of_validators`. Letting any recovery win would fail a sound archive for good, once a branch that was itself given up has left its chain file there.
