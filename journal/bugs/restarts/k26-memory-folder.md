# The memory folder could be on a disk, or be taken by another user (K26, K9)

- **Found by** a model, by reading, and shown by unit tests.
- **Cause.** A folder that `STEPWISE_MEMORY_DIR` named was exempt from the check for a tmpfs, for the tests' sake. And the folder had one name, which anybody could take first.
- **Fix.** Every memory folder must be on a tmpfs. If something else has the name, the user's folder gets a random ending, and is found by its owner.
- **Tests.** `a_named_memory_folder_must_be_on_a_tmpfs` and `a_memory_is_usable_although_something_else_took_its_name_first`.
- **A fix that was taken back.** [A mark's file held its own inode number](../../../experiments/stamped-marks), so that a copy held no mark. The expected failure below then passed. But a true copy lost its mark too, and moving a stopped validator's folder that way works in 0.7.0. The two copies look alike.
- **Why no rule can close it.** Stop a validator, empty its folder, and copy in a folder and a home. Whether the copies are from that stop or from an earlier one, the machine holds only their bytes in new files. So a rule refuses both, as the first fix did, or neither. State outside the folder would also outlive the folder's move to another container, and refuse that.
- **Not built.** A second file, whose name changes with each vote, would betray a restore that leaves newer files in place. It misses one that deletes them, refuses a true copy over an earlier copy, and adds a rename to every vote.
- **What remains.** Old files that are put back into the tmpfs are a resumed image of memory: `known_issue_a_memory_folder_that_is_restored_without_a_reboot_holds_no_mark`. A node whose folder is cleared and then taken while it runs needs a restart.
