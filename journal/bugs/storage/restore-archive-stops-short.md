# A restore did not run the blocks that it had just archived

**Found by** a model that wrote none of the code, on real processes. The command moved blocks 101 to 109 to the archive, and left the node at 100.

**Cause.** It listed the archive before it added to it.

**Fix.** After those blocks it lists the archive again, and checks and runs what is new.

**Test.** `test_a_restore_from_an_archive_keeps_no_damage_and_runs_the_nodes_own_blocks`, in `tests/test_history_archive.py`.

**Cost.** One more listing.
