# A panic in any request's handler aborted the node

**Found** by a model, reading. No input is known that causes one.

**Cause.** The panic hook aborted for every thread but a trial's.

**Fix.** A panic in any request is logged and answered with 503 `inconsistent`, also on the blocking threads to which it hands work. The first fix had left out operators' requests and the pool.

A panic in the check of a batch of calls, or of a governance message, refuses only that. After any other in the pool, the pool starts empty at the next block, as after a restart. In a simulation a panic still fails the run.

**What still aborts.** Storing a recovery that has passed every check, since memory and disk might then differ. A host that is only a witness was not changed.

**Tests.** `a_panic_in_work_that_a_request_hands_to_the_node_is_a_refusal` and `a_job_that_panics_empties_the_pool_and_the_next_block_revives_it`. It was not shown on a real process, which would need a planted bug.
