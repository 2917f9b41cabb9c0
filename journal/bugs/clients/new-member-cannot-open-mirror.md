# The mirror called the balances of a member with no account damaged

**Found by** a model. `init` advised making the file again, which gave the same empty file.

**Cause.** The block and the end mark stand on an account's line.

**Fix.** `init` names the cause. It still refuses, since an empty file names no block, and may be a cut one.

**Test.** `test_a_mirror_tells_a_member_without_accounts_to_open_one`.
