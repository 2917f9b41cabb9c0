# One member made the shadow run skip blocks (K107)

**Found** by a model, on real processes. With 1,000 holds in one account, the trial of `marrow-v3` skipped 17 of 54 blocks.

**Cause.** Each call folds its accounts twice, and nothing bounded that work. A shadow run that falls three blocks behind skips them.

**Fix.** In each block, a signer's conversions may weigh ten steps, and a little more for each call. Its further calls are counted as skipped.

**Test.** `calls_on_a_large_account_take_a_bounded_part_of_the_shadow_run`. The case was not run again on real processes.

**Cost.** In the trial of a fold, a member with large accounts has fewer of its calls compared.
