# A motion that was void for good got "try again"

Found by a model that wrote none of the code. The command waited out its timeout on a healthy chain, and exited with 4.

**Cause.** It dropped the node's `superseded`, and worked out voiding by itself, without the rule for forgotten decisions.

**Fix.** If the node says so and nothing about the motion has changed since the last look, the command exits with 3 in the node's words.

**Under protocol 2.** The same, since no rule is involved.

**Test.** `test_a_motion_that_is_void_for_good_says_so` in `tests/test_motions.py`.

**Cost.** None.
