# A validator whose stager failed passed its budget

**Found by** the simulator, and then by a model from outside (`failing-staging-disk-overruns`). There the node waited 12 s in every block and never halted, since each commit forgot the failure.

**Cause.** A stager that fails tries again for two block times, and the block then converts its items itself. That is meant to bring out the fault and halt the node, but the block may succeed.

| Seed | Fault | Time, of a budget of 333 ms |
|---|---|---|
| 3000502 of `migration` | Writes failed for 2.6 s, and worked again before the commit | 640 ms of work |
| 3000018 of `everything` | Bytes were flipped in pages that only the stager read. Nothing mended them, so it failed again five blocks later | Waits of 1,504 and 1,051 ms |
| 3000203 of `everything` | Bytes were flipped likewise | A wait of 1,624 ms |

**Tried.** Telling the timekeeper of the flipped bytes excused the first wait and not the second, so that was taken back.

**Fix.** A fault of the disk halts the node if the piece before failed too, or where the stager would have given up. Any other fault may be a bug, which would halt every validator at once.
So blocks still convert by themselves then, but a commit no longer starts the wait again.

**Cost.** A disk that fails twice in a row and then works costs a restart.

**Test.** `a_validator_whose_disk_fails_for_two_block_times_keeps_its_budget` has the first case. The other two, and a fault that is not the disk's, have no test of their own.
