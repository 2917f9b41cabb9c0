# `snapshot balances` passed an unfinished correction

**Found** by a model, testing 0.7.0 from outside. On a snapshot from between `correction propose` and the end of `correction send`, it exited with 0 and listed 9 of a member's 10 accounts.

**Cause.** It lacked the check that `export`, `migrate` and `genesis from-snapshot` make.

**Fix.** It makes that check, and has `--skip-correction` as they do.

**Test.** The refusals in `crates/tools/offline/src/correct/tests/unfinished.rs`.

**Cost.** None.
