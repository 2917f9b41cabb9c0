# A later gap made the audit of a sound upgrade fail

**Found by** a model that wrote none of the code, on real processes. The archive had the whole upgrade, then a gap, and then a change of validators. `verify --archive --until` called it false.

**Cause.** As in [a restore](archive-restore-fails-after-roster-change.md), it wanted every header back from the epoch's end.

**Fix.** If an archive is the only source and lacks one of those, the epoch's blocks count by their seals. A forger gains nothing, since he could as well end the archive before the change.

**Test.** `blocks_before_a_gap_are_read_though_their_epoch_ends_after_it`.
