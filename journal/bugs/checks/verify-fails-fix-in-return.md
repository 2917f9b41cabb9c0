# `verify` failed a sound chain with a fix during a return

**Found** by a model, testing from outside. It stopped with `no upgrade is authorized`.

**Cause.** In the reference, a return before F had no items and ended at once. So it judged motions as if no migration were open.

**Fix.** The reference's return stays open until a header says that it has finished.

**Test.** `the_reference_keeps_a_return_before_f_open_as_the_chain_does`.

**Cost and limits.** None.
