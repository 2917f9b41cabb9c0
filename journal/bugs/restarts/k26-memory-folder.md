# The memory folder could be on a disk, or be taken by another user (K26, K9)

- **Found by** a model, by reading, and shown by unit tests.
- **Cause.** A folder that `STEPWISE_MEMORY_DIR` named was exempt from the check for a tmpfs, for the tests' sake. And the folder had one name, which anybody could take first.
- **Fix.** Every memory folder must be on a tmpfs. If something else has the name, the user's folder gets a random ending, and is found by its owner.
- **Tests.** `a_named_memory_folder_must_be_on_a_tmpfs` and `a_memory_is_usable_although_something_else_took_its_name_first`.
- **The second half.** Files that were copied back into the tmpfs brought back an old mark. A mark's file now holds its own inode number, so a copy holds no mark. `a_memory_folder_that_is_restored_without_a_reboot_holds_no_mark` was an expected failure. It costs one `fstat` for each read and write, and a true copy loses the mark too.
- **What remains.** A file that 0.7.0 wrote has no such number, and neither has a new key's ticket. The very same file, kept by a hard link, is an image of memory. A node whose folder is cleared and then taken while it runs needs a restart.
