# The memory folder could be on a disk, or be taken by another user (K26, K9)

- **Found by** a model, by reading, and shown by unit tests.
- **Cause.** A folder that `STEPWISE_MEMORY_DIR` named was exempt from the check for a tmpfs, for the tests' sake. And the folder had one name, which anybody could take first.
- **Fix.** Every memory folder must be on a tmpfs. If something else has the name, the user's folder gets a random ending, and is found by its owner.
- **Tests.** `a_named_memory_folder_must_be_on_a_tmpfs` and `a_memory_is_usable_although_something_else_took_its_name_first`.
- **Copied files.** Up to 0.8.0, old files that were put back into the tmpfs brought back an old mark. Now each mark and each ticket names the one file that it was written to, so no copy holds either. [The decision](../../decisions/evidence-of-forks.md) has the options. Tests: `a_memory_folder_that_is_restored_without_a_reboot_holds_no_mark` and the three after it.
- **What remains.** A true copy loses its mark too, and rejoins. A file that 0.8.0 wrote has no stamp, so a copy of one still counts until its machine reboots. A node whose folder is cleared and then taken while it runs needs a restart.
