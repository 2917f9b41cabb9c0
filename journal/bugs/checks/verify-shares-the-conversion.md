# `verify` passed a wrong conversion that kept the money

Known from earlier trials.

- **How it showed.** A chain migrated by `marrow-v2-swap-owner`, which reverses every owner's key, was "PASSED".
- **Cause.** The offline reference runs the author's conversion too, so equal roots show only that the chain ran it. Nothing but the money was held against the old ledger.
- **Fix.** The old code owes nothing to the conversion. `verify` exports and asks for every record of H-1 under both, with the rehearsal's comparison and its `--accept`. It judges the modules that stand at the end, so a repair or a correction is compared too, and a right correction passes.
- **Twins.** A wrong repair, a correction that is itself wrong, and a wrong conversion that a later migration carried on all passed. `migrate` checks only money, and now says so.
- **Tests.** `a_conversion_that_swaps_owners_fails` and the three after it, in `offline/src/verify/tests.rs`, and `the_audit_passes_only_after_the_last_of_the_corrections_that_are_needed`.
  `an_audit_does_not_pass_over_a_correction_in_pruned_blocks` relied on the false pass, and now accepts that conversion's four kinds.
- **Cost.** The audit of a million items took 25.7 s of processor time, up from 7.0 s, in one run each on a busy machine. After a repair or a correction, the blocks up to H-1 are run once more. An intended change needs `--accept`.
- **Not covered.** [What only the new code gives](rehearse-passes-wrong-additions.md#what-no-tool-can-check).
