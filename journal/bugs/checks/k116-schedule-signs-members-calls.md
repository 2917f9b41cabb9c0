# The checks failed a module that drops a schedule (K116)

**Found** once by a model, in `verify`.

**Cause.** The review repeated each example's call with every other signer of the examples, and `schedule` was one. No chain makes such a call. Its error changes once the module has no schedule, which counted as undeclared.

**Fix.** Neither the probes nor the crossed examples give a member's call that signer.

**Test.** `sound_rules_pass_also_if_they_drop_a_schedule`, which failed before with such an error.
