# A restore erased a live home before it refused an abandoned archive

**Found by** a model that wrote none of the code, on real processes. With a snapshot from before an accepted loss and `--discard-newer`, the home went from block 251 to 100, and the command then failed.

**Cause.** The archive was checked against its own handovers and the snapshot. The home's were first used in the replay.

**Fix.** The archive's last seal must hold under the home's handovers too, before anything is replaced.

**Test.** `an_archive_fits_no_home_that_has_given_up_its_last_block`.

**Open.** `archive check` passes an archive that ends in abandoned blocks: `known_issue_a_check_fails_an_archive_that_ends_in_abandoned_blocks`. It knows only the recoveries that the last file names, and the file of kept blocks names none either. A fix needs followers to leave a recovery in the archive, and readers to weigh every chain file, also those of branches that were given up. None was built.
