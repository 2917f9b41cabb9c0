# `recover apply` with an earlier recovery's file exited with 0

Found by a model that wrote none of the code, on real processes.

- **How it showed.** In a second disaster the first one's file gave "has taken it" and "no final one is lost". The chain stayed stopped.
- **Cause.** A node whose latest recovery is the file's counted as a harmless repeat, however far the chain had gone since.
- **Fix.** The command refuses it if a node knows of a block past the recovery's end, and finds that the chain has stopped. A repeat while blocks come still passes.
- **Twin.** A node takes 15 s or more to find that, after a stop or its own start. Until then the file still passed, though nothing was changed or lost. The command now waits for a new block, or for a node to find that none comes.
- **Test.** `test_a_recovery_may_be_repeated_while_blocks_come_and_ends_no_later_stop`, in `tests/test_disasters.py`.
- **Cost.** A repeat waits for one block.
