# A panic in any request's handler aborted the node

**Found** by a model, reading. No input is known that causes one.

**Cause.** The panic hook aborted for every thread but a trial's.

**Fix.** A panic in a read, or in a member's request before it reaches the pool, is logged and answered with 503 `inconsistent`. One in work that changes the node, such as a mark, a recovery or the pool, still aborts, since the change may be half made. So does one in an answer to `/v1/sync`.

**Test.** `only_a_panic_in_a_read_is_survived`. It was not shown on a real process, which would need a planted bug.
