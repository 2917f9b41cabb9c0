# The example correction miscounted a hold that only the wrong fold had made

Found by a model that wrote none of the code, on 0.5.0.

**How it showed.** An owner released the wrong fold's empty hold before the correction. The account then listed 3 holds and counted 2, and releasing the third trapped.

**Cause.** The header's correction subtracted the wrong count whole, though the release had subtracted the empty hold already. The SDK passed over the removed entry in silence, so the module could not know.

**Fix.** `Correct::adjust_header` shows the module each changed entry together with its header. It works whichever call runs first, and within a call entries go first, so that no count passes below zero. The default `correct_entry` refuses a removed entry too, so that an author has to decide.

**Test.** `a_released_hold_that_only_the_wrong_fold_made_is_not_subtracted_twice`, and the model in `crates/tools/offline/src/correct/tests/`.

**Cost.** A module that relied on the default must write `correct_entry` when it is rebuilt.

## The module that 0.5.0 shipped

It keeps its mistake, and so does any author's module without `adjust_header`. An operator who followed the runbook with one still ended with a wrong count: each call succeeded, so `prepare` passed, and so did `verify`.

**Fix.** After a fold, `prepare` runs each account's calls one after another, and holds `hold_counts` against the rows that they leave. It writes no file if the merge miscounts. If the module's own conversion does, it warns, since a second correction can follow.
`verify` makes the same check on every account after a correction. That catches a release between `prepare` and `send`, which only `--without-hold` allows.

**Test.** `a_module_that_would_subtract_it_twice_is_refused_and_fails_the_audit`, with the released file.

**Cost.** `prepare` runs each call twice, and exports each corrected account. A count that an author adds under another name is not checked, and `verify` says so.
