# Moving abandoned files away did not restart the archive

Found by a model that wrote none of the code, on 0.7.0. The follower kept complaining of a file that was gone.

**Cause.** It kept names and indexes for the life of the process.

**Fix.** It forgets both after any failure, and when the last file has gone.

**Test.** `archiving_goes_on_once_a_file_of_another_branch_is_moved_away`.

**Cost.** A whole listing after each failure.
