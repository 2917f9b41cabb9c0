# `recover apply` with an earlier recovery's file exited with 0

Found by a model that wrote none of the code, on real processes.

- **How it showed.** In a second disaster the first one's file gave "has taken it" and "no final one is lost". The chain stayed stopped.
- **Cause.** A node whose latest recovery is the file's counted as a harmless repeat, however far the chain had gone since.
- **Fix.** It objects if it is past the recovery's end and finds that the chain has stopped. A repeat while blocks come still passes.
- **Test.** `test_a_recovery_may_be_repeated_while_blocks_come_and_ends_no_later_stop`, in `tests/test_disasters.py`.
- **Cost.** None. In the first seconds of a stop no node finds it so, and the file passes as a repeat. No new draft can be made then either.
