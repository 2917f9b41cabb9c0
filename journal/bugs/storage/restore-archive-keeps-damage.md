# A restore from an archive said "Restored", and kept a damaged state

**Found by** a model that wrote none of the code, on real processes. The node then halted at the first read of the bad sector.

**Cause.** The fix that lets an interrupted restore go on took any home for sound if it opened and stood at an archived block. Opening reads little of the state.

**Fix.** The command reads all of that state, and the blocks since the snapshot. It refuses damage and names `--discard-newer`. Otherwise it says that it kept the data, and which blocks it really ran.
A marker of an interrupted restore was rejected, since the data beside a marker can be damaged too.

**Test.** `test_a_restore_from_an_archive_keeps_no_damage_and_runs_the_nodes_own_blocks`, in `tests/test_history_archive.py`.

**Cost.** A restore that goes on reads the node's state once.
