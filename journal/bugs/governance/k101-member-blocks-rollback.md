# One member could make a rollback lapse (K101)

**Found** by a model, on real processes. One `batch` stopped the way from `marrow-v2.1` back to `marrow-v2`.

**Cause.** The shadow run objects to every undeclared difference, and an earlier module can declare nothing about a later one.

**Fix.** From protocol 5, the state lists each module that an upgrade replaces. If one of those is proposed on the same layout, the shadow run's findings are shown and stop nothing. The full trial still objects if it misreads a record.

**Ways not taken.** Accepting every removed call would let a new module lose one by mistake. The decisions cannot replace the list, since they do not say whether an upgrade lapsed.

**Tests.** `a_member_cannot_keep_an_earlier_module_from_coming_back`, which was an expected failure, and `a_module_that_has_only_lapsed_is_no_rollback`.

**Cost and limits.** One record for each upgrade. A module that was replaced under protocol 4 [is not listed](rollback-from-protocol-4-lapses.md). A new module with an undeclared difference still lapses, which is the trial's purpose.
