# Compiled modules were never freed

**Found by** a model, by reading.

**Cause.** The cache of modules only grew.

**Fix.** Every 100 blocks the process frees those that nothing has asked for since the last time, apart from the pending upgrade's. Each block asks for all that are in force.

**Test.** `the_module_of_a_cancelled_upgrade_is_freed`, and the end of `tests/test_every_block.py` on real processes.

**Cost.** A read of an old block may have to compile its module again.

**Rejected.** A cache of a fixed size would compile in every block once a migration had more repairs than that.
