# Nothing checked that a long job ends (K98)

**Found** by a model, by reading.

**Cause.** `LONG_JOBS` lifts the SDK's check that a scheduled call moves its record on, and nothing replaced it.

**Fix.** A review repeats each scheduled call of the examples at one time. If it succeeds 2,000 times, `runtime check`, `rehearse` and `verify` fail with `call.due-endless`.

**Test.** `a_job_that_never_ends_is_found`, which failed before.

**Limit.** No tool can decide whether a job ends on every ledger. `upgrade hold --kind due` stops one.
