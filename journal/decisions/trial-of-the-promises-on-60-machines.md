# The promises under faults on 60 machines, for 0.7.0

[The check of 0.5.0](wide-area-faults.md#the-run-of-40eee17) failed, with 34 overruns and 366 accepted payments that expired. This repeats it.
A model that wrote none of the code listed the promises, and committed the faults and rules below before the run.

## The promises, and the rule for each

They come from the brief, the README, [the page on faults](../../docs/concepts/faults.md), [the one on witnesses](../../docs/operate/witness.md) and [the procedure](../../docs/reference/wide-area.md).
One counterexample breaks a promise. The scripts are in [the outside checker](../../scripts/outside-checker).

| | Promise | It is broken if | Judge |
|---|---|---|---|
| 1 | A final transaction is never lost or reverted | An outcome or its place changes, is missing after the faults, or runs twice | `load`, `judge.py` |
| 2 | Nothing is acknowledged before it is durable | After a power loss, and with no peer in reach, a node does not show the block of its last answer within 20 s. Or that answer differs from the books | `cut.py`, `costs.py` |
| 3 | No block is final without a quorum | One is stamped and shown inside the split | `judge.py` |
| 4 | A payment that is resent runs before it expires | One never runs, accepted or not | `load`, `judge.py` |
| 5 | All nodes have one root at each height | Two headers differ, or a proof has another root | `load`, `judge.py` |
| 6 | Only the authorized code runs, from exactly its height | By hash or by behaviour, the code changes elsewhere than at 14 and 49 | `load`, `judge.py` |
| 7 | Every block keeps its budget of 2,000 ms | `load --faults` finds an overrun. That is today's count. The old counts are reported too: `total_ms` with no excuse, and the same with waits for staging | `load`, `judge.py`, `costs.py` |
| 8 | A read is right or a retryable refusal | It differs from the books, goes back, or is refused for good | `load`, `judge.py` |
| 9 | The result equals the offline migration | `verify` fails for either upgrade | `verify` |
| 10 | Each item is converted once, and progress resumes | Counters do not add up or go back, or the final export differs from the books | `judge.py` |
| 11 | The largest account waits at most 10 blocks | It is first read or paid after H + 10 | `judge.py` |
| 12 | A returning node catches up before it votes or answers, and a cut-off one stops answering | It does so below what was final while it was down, or after 31.5 s without a block | `load`, `judge.py` |
| 13 | It has caught up within its absence and ten blocks | It takes longer. `load` adds a download, and `costs.py` does not | `load`, `costs.py` |
| 14 | Wrong clocks leave timestamps right | A block's timestamp is over 5 s ahead or 300 s behind | `judge.py` |
| 15 | The feed misses and repeats nothing, and a proven read is right | Its counts differ from the headers', or a proof fails | `judge.py` |
| 16 | The chain goes on with f away, and nothing needs a person, even after all lose power | Anything is needed but to undo the fault and start the killed, or a node exits by itself | `costs.py` |

The run counts only if every fault meets a migration, and `plant.py` catches each of its 30 errors in this run's record.
Row 2 counts only if a file written without a sync at the moment of the answer is gone after the power loss.

## The faults

The machines, delays, traffic, seed and heights of enactment are those of the procedure. `inject.py` has 0.5.0's victims and blocks, unchanged.

| Block | Fault |
|---|---|
| 2 | One validator is stopped for a backup |
| 13 | A staged file is overwritten on one, and cut on another |
| 17 | All 60 lose power just after they answer at this height, and again as they restart |
| 20 | 19 are killed for 18 s |
| 47 | 19 are killed for 30 s, across the fold's H |
| 52 | A staged file is removed on one, and overwritten on another with its time put back |
| 57 | All lose power twice, as at 17 |
| 63 | 19 are paused for 30 s |
| 71 | One gets its home of block 2, and one an empty disk |
| 72 | 6 clocks are an hour ahead and 6 behind, for 48 s |
| 73 | One is gone for good. Its replacement is to vote from block 93 |
| 79 | Region C is cut off for 45 s |
| 91 | A and B are split from C and D for 40 s |

The old record does not give the blocks of the last two, or the ceiling, so those are chosen anew. These differ on purpose:

- **A power loss also erases the machine's marks.** Each region therefore has a one-core witness for its 15 validators, which keeps its power and shares its region's partitions.
- **v2 has a ceiling of 4 million items a block,** about 0.5.0's fastest block. Without it, v2 could end before its last fault.
- The fold's ceiling is a sixtieth of what remains, from block 58 or from when half is done, until block 94.
