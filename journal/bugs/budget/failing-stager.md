# A validator whose stager fails passes its budget (open)

**Cause.** A stager that fails tries again for two block times, and the block then converts its items itself. That is meant to bring out the fault and halt the node, but the block may succeed.

| Seed | Fault | Time, of a budget of 333 ms |
|---|---|---|
| 3000502 of `migration` | Writes failed for 2.6 s, and worked again before the commit | 640 ms of work |
| 3000018 of `everything` | Bytes were flipped in pages that only the stager read. Nothing mended them, so it failed again five blocks later | Waits of 1,504 and 1,051 ms |
| 3000203 of `everything` | Bytes were flipped likewise | A wait of 1,624 ms |

**Tried.** Telling the timekeeper of the flipped bytes excused the first wait and not the second, so that was taken back.
A fix would halt the node when its stager keeps failing, so that it mends its data and catches up.
But a bug in the stager would then halt every validator at once, where today the chain goes on without it.

**Test.** `known_issue_a_validator_whose_disk_fails_for_two_block_times_keeps_its_budget` has the first case.
