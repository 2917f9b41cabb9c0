# A successor chain dropped an unfinished correction

Found by a model that wrote none of the code, on 0.5.0.

**How it showed.** `genesis from-snapshot` exited with 0 and wrote the wrong owners. The new chain has had no migration, so it can never run the correction.

**Cause.** It never looked at the correction. Neither did `migrate` and `export`.

**Fix.** All three refuse such a snapshot. `--correction FILE` has the successor run the remaining calls on the converted ledger, and `--skip-correction` goes on with a warning. A correction that was stopped before its first call, or whose layout is gone, cannot or need not finish, so it only gets the warning.

**Test.** `a_successor_finishes_the_correction_or_is_refused` in `crates/tools/offline/src/correct/tests/`, in the middle of a migration.

**Cost.** An `export` during a correction needs the flag.
