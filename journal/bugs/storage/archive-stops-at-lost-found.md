# `lost+found` stopped an archive

Found by a model that wrote none of the code, on 0.7.0. A follower that was not root wrote nothing to a disk of its own.

**Cause.** The library's listing enters every subfolder.

**Fix.** Only the folder itself is read.

**Test.** `a_listing_enters_no_subfolder`.

**Cost.** None.
