# `archive check` passed without the oldest files

Found by a model that wrote none of the code, on 0.7.0. It did so once the follower had restarted and written another file.

**Cause.** A file took the archive's first height from the listing, and the check read only the last file's.

**Fix.** Each file carries it on from its neighbour, and the check reads it in every file.

**Test.** `the_loss_of_the_oldest_file_outlasts_restarts_and_later_files`.

**Cost.** Files that expire on purpose need `--from`, and count as a gap.
