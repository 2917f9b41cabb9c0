# `correction prepare` passed a module that guesses which fields calls have set

[The SDK's fix](field-set-to-its-wrong-value.md) did not reach modules that were built before it. With 0.5.0's `marrow-v2-correction`, `prepare` passed a correction of an account that a payment had changed, and the module replaced the owner because it still had its wrong value.
That is right for Marrow, where no call sets an owner. For a field that calls can set, it overwrites their value.

**Fix.** Only the SDK of 0.5.0 has the guess, and it is recognized by not knowing the mark on a rewritten record. `prepare` refuses such a module if it would merge any record, or if a call could not be tried.
Refusing it always lost: where no record has changed, its correction is exact.

**Test.** `a_module_of_0_5_0_may_not_guess_whether_a_call_has_set_a_wrong_field`.
