# A member could block the rollback to a module that protocol 4 replaced

**Found by** a model that tested the fix of K101. The chain replaced v2, took protocol 5, and proposed v2 again. One call made all four validators object, in two runs of two.

**Cause.** Only protocol 5 lists the modules that it replaces.

**Fix.** The genesis and the last migration also name modules that have run, and those count too.

**What cannot be fixed.** Other rules that came and went under protocol 4 leave the same state as rules that lapsed for a mistake. The first must pass and the second must not, and blocks may be pruned. Such a rollback needs a hold on the differing calls, or `--unsafe-skip-trial`.

**Tests.** `a_member_cannot_keep_out_a_module_that_protocol_4_replaced`, which was an expected failure, and `protocol_4_keeps_no_sign_of_whether_earlier_rules_ran_or_lapsed`.
