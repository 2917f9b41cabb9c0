# Incremental backups grew until they could not be restored

Found by a model that wrote none of the code, on 0.7.0. A state of 45 MB had a backup of 808 MB after 32 nights with `--base`.

**Cause.** One live page kept a whole segment, and a download cleaned only on a full disk.

**Fix.** `save` cleans until its files are at most a fifth larger than what is live.

**Test.** `a_snapshot_does_not_keep_the_dead_bytes_of_its_bases`.

**Cost.** Such a night rewrites much of the state, and shares less with its base. A backup that has already grown shrinks only as the base of a new one.
