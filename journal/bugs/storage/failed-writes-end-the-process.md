# Writes that failed for a few seconds ended the node's process

**Found by** a model that wrote none of the code.

**How it showed.** All writes to a home failed for 15 s. The node halted, started again, and exited with 1 because it could not write `node.pid`.

**Fix.** The file is not written if it has the process's id already. Any other error at the start of a run that the node began itself leads to another run, 2 s later. A start by a person still exits.

**Test.** `test_a_node_that_has_started_itself_again_writes_no_pid_and_outlasts_a_failed_start`, in `tests/test_log.py`.

## Passing faults added up to a discarded vote record

Another such model suspected this from reading, and it was not shown on processes. Every panic of consensus within 10 minutes of its start counted as a sign of damage, and four discarded the vote record.
A disk that refuses writes for 20 s gives four. A panic no longer counts if a trial write fails too. One that follows a vote counts only as far as discarding the recent blocks, since the record was read.
The unit test in `crates/tools/cli/src/node/restart.rs` checks that count.
