# An abandoned motion brought a lifted ceiling back

**Found** by a model that tested [the fix before it](same-propose-splits-on-ceiling.md) from outside. No release had the bug.

**Cause.** `propose` borrowed an open motion's ceiling, and took a migration without a ceiling for no migration.

**Fix.** In any migration it refuses an open motion's ceiling that differs from the one in force, and names the motion.

**Test.** `test_an_abandoned_motion_brings_no_lifted_ceiling_back`, which fails without the fix. The script ends at that refusal, and its control holds.
