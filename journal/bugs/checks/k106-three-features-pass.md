# A call that fails only with three features at once passes (K106)

**Found** by a model, by reading. It is open.

**Cause.** The review [crosses two examples, or varies one number](two-features-at-once-pass.md), and never does both. It also matches arguments only by name.

**Why it stays.** Each further feature multiplies the histories by the examples' calls, and any depth leaves the next. No deeper search was built.

**Test.** `known_issue_a_call_that_fails_only_with_three_features_at_once_is_found`.
