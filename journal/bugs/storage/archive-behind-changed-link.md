# Behind a changed link, the archive was written to the old disk, and the blocks were pruned

**Found by** a model that wrote none of the code, on real processes. The operator copied the archive to a larger disk, and pointed its link there while the follower ran.

**Cause.** The library resolved the link once for reads and writes, while listings followed it each time.

**Fix.** Folders no longer use the library. Every call follows the path as it was given.

**Test.** `a_link_that_is_changed_leads_every_call_to_the_new_folder`.
