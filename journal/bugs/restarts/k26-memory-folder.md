# The memory folder could be on a disk, or be taken by another user (K26, K9)

- **Found by** a model, by reading, and shown by unit tests.
- **Cause.** A folder that `STEPWISE_MEMORY_DIR` named was exempt from the check for a tmpfs, for the tests' sake. And the folder had one name, which anybody could take first.
- **Fix.** Every memory folder must be on a tmpfs. If something else has the name, the user's folder gets a random ending, and is found by its owner.
- **Tests.** `a_named_memory_folder_must_be_on_a_tmpfs` and `a_memory_is_usable_although_something_else_took_its_name_first`.
- **What remains.** Putting old files back into a tmpfs is the same as resuming an image of memory. A node whose folder is cleared and then taken while it runs needs a restart.
