# Founders put back to before a growth forked the chain

Found by a model that wrote none of the code. Four founders were restored after the roster had grown to 13. They resumed their old epoch among themselves, while the other nine ran on.

**Cause.** "Everybody" meant the validators that the old disks knew.

**Fix.** Copies never clear each other. They wait, and catch up once a later validator is listed under `[peers]`. Homes that were merely moved see the same messages, so they wait too.

**Test.** `homes_that_were_only_moved_wait_until_a_quorum_is_vouched_for`, which replaces a test that demanded the opposite. [The decisions and costs](../../decisions/who-may-clear-a-muster.md) are shared with related bugs.
