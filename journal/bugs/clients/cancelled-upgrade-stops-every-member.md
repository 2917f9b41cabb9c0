# Bringing an upgrade forward stopped every member's feed

**Found by** a model that tested [the fix of K79](k79-history-follows-the-account.md) on real processes. An upgrade for block 112 was cancelled and enacted at 60. From 112 on, every node answered members with 410.

**Cause.** A decision counted as enacted if the block at its height had its code.

**Fix.** One does not count if the next upgrade was decided before its height.

**Test.** `an_upgrade_that_was_brought_forward_stops_nobody_at_its_first_height`.
