# `upgrade run` said `PASSED` after a no-go (L61)

**Found** by a model while 0.9.0 was built. A ready quorum starts an upgrade whatever the command has said, and the next run audited it and exited with 0.

**Cause.** The verdict came from the audit alone.

**Fix.** The folder keeps its last judgement. Only a go that the command sees before H lifts a no-go, since the chain's record does not say who was down. If the command was away throughout, that record decides, and without one there is no go. The verdict is then `BEGAN WITHOUT A GO`, with exit code 3.

**Test.** `test_an_upgrade_that_begins_after_a_no_go_does_not_pass`.

**What remains.** A stop cancels nothing, since the command holds no quorum's keys. An audit from `backup/` takes the decision from the state, and does not run its block.
