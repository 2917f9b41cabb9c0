# Seeding a follower hid that its archive's disk had gone

**Found by** a model that wrote none of the code, on real processes. A new home was restored before the archive's disk was mounted. When that disk was later missing, the follower archived beneath the mount point and pruned.

**Cause.** The restore left a chain file in the bare folder, and any such file passes for the archive.

**Fix.** A restore of a home without blocks leaves the archive alone. The error for a missing disk says to move files from beneath it, and no longer to copy them.

**Test.** `seeding_a_new_home_leaves_no_file_beneath_its_archives_mount_point`.

**Limit.** A first start or a restore with `--archive` still takes an empty folder for a new archive, so the disk must be mounted by then.
