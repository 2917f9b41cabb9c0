# A call that failed only with three features at once passed (K106)

**Found** by a model, by reading.

**Cause.** The review [crossed two examples, or varied one number](two-features-at-once-pass.md), and never did both.

**Fix.** A call that is made of two examples' calls is also tried with each other number.

**Test.** `a_call_that_fails_only_with_three_features_at_once_is_found`, which was an expected failure.

**Cost.** `runtime check` of `marrow-jobs` took 5.0 s of processor time, up from 3.7 s, in one run each.

**Limit.** Any depth leaves the next, and only the author knows that two arguments name one thing. Those are mistakes [where no example goes](k105-planted-mistakes-pass.md).
