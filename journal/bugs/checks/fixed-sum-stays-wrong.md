# A mended sum was enacted and ignored

**Found** by a model, testing from outside. A module that kept the layout changed a sum's cells. Every check passed, and the chain counted as before.

**Cause.** A layout's first module defines its cells for good, and no check asked a later one for its own.

**Fix.** `Recount` compares the two. The review of a module, which `runtime check`, `rehearse` and `verify` run, applies it to every record that the examples write. The validators' sample and full trial apply it to stored records.

**Test.** `rules_that_count_a_register_in_another_way_fail_the_sample_and_the_full_trial`.

**Cost and limits.** Two more calls for each record in a trial of rules. A difference on a record that neither an example nor the ledger has still passes.
