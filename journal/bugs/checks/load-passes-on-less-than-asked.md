# `load` passed runs that covered much less than was asked

Found by a model that wrote none of the code, on real processes.

| Run that exited with 0 | Cause | Now |
|---|---|---|
| Every batch and every call with a currency was rejected | Only calls that v1 has counted as valid | It fails `coverage`, unless `marrow-v1` may have met the call |
| A signal stopped a script | Any early end was allowed, and left no trace in the record | It fails. An early end of standard traffic is in the record |
| Every read was refused | Reads are under half of the requests | It fails `coverage` |
| No key was a member's | It fell back to reading | It refuses to start |

**Tests.** `a_rejected_call_of_a_later_version_passes_only_where_v1_may_have_run`, `a_run_whose_reads_were_all_refused_fails` and `a_script_that_is_stopped_fails_and_keys_of_no_member_are_refused`.

**Cost.** A script that sends a batch to `marrow-v2` on purpose now fails: the books do not know which calls a module has.

Nodes that never answer have [their own entry](load-passes-dead-nodes.md).
