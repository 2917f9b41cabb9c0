# Without creation times, a backup passed as an original

Found by a model that wrote none of the code, on ext4 with 128-byte inodes. Marks were named after their inode, and ext4 handed out the same two in turn. So `rsync` skipped the backup's mark at every second block.

**Fix.** A mark's name holds its vote, so names do not repeat. A restored mark may still get its old inode, so there the name also holds its time, which must match the time of its last change. No tool can set that.
The cost is that `chown` makes a home a copy on such a filesystem.

**Test.** `without_creation_times_a_mark_that_is_put_back_on_its_old_inode_is_false`. [The decisions and costs](../../decisions/who-may-clear-a-muster.md) are shared with related bugs.
