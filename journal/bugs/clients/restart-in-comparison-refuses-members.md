# A node that misses a comparison of owners refuses members' earlier blocks (open)

**Found by** a model that tested [the fix of K79](k79-history-follows-the-account.md) on real processes. After a repair on 600,000 accounts, comparing took 7.6 s, which suggests 25 minutes for 120 million. Nodes that were restarted meanwhile answered members with 410 up to that block, for good. So does a node that skips the block, or a validator that gives up.

**Cause.** Only memory holds the state before the upgrade, so nothing can resume the comparison.

**Why it stays.** Such a node cannot know the earlier owners, and the old bug gave wrong books and another member's history in silence. Operators can still read those blocks. It needs protocol 5.

**To try.** Let a node take a finished comparison from another.

**Test.** `known_issue_a_node_that_missed_a_sound_untried_upgrade_gives_the_blocks_before`.
