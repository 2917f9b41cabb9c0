# Updating from 0.7.0 took members' history away

**Found by** a model that tested [the fix of K79](k79-history-follows-the-account.md) on real processes. A chain had had a repair under 0.7.0. Once updated, every node answered members with 410 for all blocks before it.

**Cause.** 0.7.0 compared no owners, and a missing comparison counted as doubt.

**Fix.** It counts so only for an upgrade under protocol 5. Earlier ones that a node has not compared keep 0.7.0's answers, and so K79.

**Test.** `members_keep_the_blocks_before_an_untried_upgrade_of_protocol_4`.
