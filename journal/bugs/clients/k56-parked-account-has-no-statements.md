# An account that was parked when the index began never got statements

A model saw it once.

**Cause.** The seed could not read the account, and nothing read it again.

**Fix.** Such a run ends at the next change of code, and the next one reads its blocks again. A run that 0.7.0 began does not know of its flaw.

**Test.** `an_account_that_a_seed_could_not_read_has_statements_after_its_repair`.
