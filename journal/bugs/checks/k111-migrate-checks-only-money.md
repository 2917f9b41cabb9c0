# `migrate` passed a conversion that changes every owner (K111)

**Found** by a model, by reading.

**Cause.** It compared only the money.

**Fix.** It compares every record's fields, row and answers, and checks the invariants, by the code of `verify`. It takes `--accept`. What only the new code gives [needs the author's intent](k105-planted-mistakes-pass.md).

**Test.** `migrate_refuses_a_conversion_that_changes_every_owner`, which was an expected failure.

**Cost.** On 142 MB of Marrow's shape, `migrate` took 3.1 s of processor time, up from 0.8 s, in one run each.
