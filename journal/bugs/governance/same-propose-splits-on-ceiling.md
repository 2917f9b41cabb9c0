# The same `upgrade propose` by every operator approved two motions

**Found** by a model, testing from outside, before any release had it. A migration ended between the second operator's command and the third's. Two motions got two approvals each, and the upgrade never ran.

**Cause.** [An earlier fix](repair-lifts-newer-ceiling.md) copied the ceiling in force into the signed terms, so they depended on when the command ran.

**Fix.** A command that names no ceiling takes that of an open or decided motion for its module. If that would replace another ceiling that is in force, it refuses, and names the motion.

**Test.** `test_operators_who_run_one_command_approve_one_motion_though_the_ceiling_changes`.

**Cost.** After an `upgrade pace` in between, the later operators must choose.
