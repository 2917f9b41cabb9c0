# Removing a key that was no member exited with 0

Found by a model that wrote none of the code. So a mistyped key removed nobody, and the operators believed otherwise.

**Cause.** Removing deleted a record without looking for it.

**Fix.** Pools refuse the approvals, and name the key. The command cannot tell, since no route lists the members.

**Under protocol 2.** The same, since no rule is involved.

**Test.** `test_a_mistyped_key_is_not_removed` in `tests/test_motions.py`.

**Cost.** A motion that lists a key which another has removed must be drafted again.
