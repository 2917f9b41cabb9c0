# A sync that was short of room copied hard-linked files (K72)

**Found** by a model that read the code.

**Cause.** The cleaner chose the emptiest segments, even those that a backup has too. Copying their live records takes room, and removing them frees none.

**Fix.** To make room, it passes over a segment that has another name.

**Test.** `making_room_copies_no_file_that_another_folder_has_too`.

**Cost.** One look at each candidate's file, while room is short.
