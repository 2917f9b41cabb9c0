# A follower archived beneath a mount point

Found by a model that wrote none of the code, on 0.7.0. While the archive's disk was away, the follower made the folder again, wrote there, and pruned.

**Cause.** The library lists a missing folder as empty, and makes it. Known files were never listed again.

**Fix.** A missing folder is an error. Each listing includes the last known file, and if that has gone the whole archive is listed. An archive with none of the files that the node's note says it had is an outage, also after a restart.

**Test.** `nothing_is_written_or_pruned_while_the_archives_disk_is_away` and `a_folder_that_has_gone_is_neither_empty_nor_made_again`.

**Cost.** One more listing and one small synced write for each file, and a whole listing every ten minutes. To begin an emptied archive again, the operator removes the note.
