# `genesis from-snapshot` took a given-up snapshot beside a restored home

Found by a model that wrote none of the code, on real processes, in a check of an earlier fix.

**How it showed.** The only named home had been restored to below an accepted loss. With `--accept-loss` the command took a snapshot of the given-up branch, and named the wrong heights at stake.

**Cause.** Branches were compared at the highest block that the home held.

**Fix.** They are compared at the highest that it knows to be final.

**Test.** The last case of `a_snapshot_of_another_branch_than_a_named_nodes_is_refused`.

The same model saw `verify` say "two histories" of a given-up archive. The refusal is right, and the page on recovery now explains its words.
