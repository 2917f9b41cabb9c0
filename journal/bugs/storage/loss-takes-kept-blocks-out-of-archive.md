# Kept blocks left the archive with abandoned ones

Found by a model that wrote none of the code, with the script of this name. After a loss, the manual had the operator move a file that also held up to 99 final blocks.

**Cause.** Files were only taken or refused whole.

**Fix.** Each whole listing copies the sealed, kept part of such a file to one of its own. The follower lists at its start, and before it complains of a file.

**Test.** `kept_blocks_stay_when_a_file_with_abandoned_ones_is_moved_away`.

**Cost.** Kept blocks after the file's last valid seal must still come from peers.
