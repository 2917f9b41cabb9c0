# A young archive was written beneath its mount point

Found by a model that wrote none of the code, with the script of this name. The disk went before the first file, and the follower archived into the empty folder and pruned.

**Cause.** An empty folder was suspect only after the node had archived a block.

**Fix.** At its first start the follower leaves a chain file in an empty archive, and notes that it has seen a file there.

**Test.** `a_disk_is_missed_before_the_node_has_archived_a_block_there`.

**What cannot be told.** To a new home, a disk that is unmounted at its first start is an empty folder, which is how an archive begins. Once an older archive is mounted there, the hidden blocks count as a gap, and peers fill it: `blocks_that_a_new_home_archived_beneath_a_mount_point_count_as_a_gap_until_a_peer_gives_them`.

**Cost.** An empty disk that is mounted after the first start is refused until the files beneath it are copied there.
