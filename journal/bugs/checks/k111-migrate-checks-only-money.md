# `migrate` passes a conversion that changes every owner (K111)

**Found** by a model, by reading. It is open.

**Cause.** `migrate` compares only the money, and says so. `runtime check`, `rehearse`, the trial and `verify` all refuse that module.

**Why it stays.** The full comparison [took over three times the processor time](verify-shares-the-conversion.md) in `verify`, and `migrate` would need `--accept`. It was not built. What only the new code gives [needs the author's intent](k105-planted-mistakes-pass.md).

**Test.** `known_issue_migrate_refuses_a_conversion_that_changes_every_owner`.
