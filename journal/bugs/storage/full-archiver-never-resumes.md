# A follower waited for room that only it could make

Found by a model that wrote none of the code, on 0.7.0. Once an outage of the archive had filled its disk, it stayed halted.

**Cause.** It archived and pruned only while it ran blocks.

**Fix.** While it waits for room it opens its history without the state, archives it and prunes.

**Test.** `a_full_disk_is_freed_once_the_archive_works`.

**Cost.** None. A node without an archive still prunes nothing while it waits.
