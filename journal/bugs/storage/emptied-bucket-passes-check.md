# An archive that had lost every file of blocks began again in silence

**Found by** a model, on real processes. With blocks 1 to 400 removed and a chain file left, the follower went on at 401, counted no gap, and `archive check` passed.

**Cause.** Only the files of blocks said where the archive began.

**Fix.** The home's note says so too. The follower counts the gap, fills it, and names the true start in each new file.

**Test.** `the_loss_of_every_file_of_blocks_is_a_gap_too`.

**Limit.** If every writer's home is lost as well, only `archive check --from` shows it.
