# A node that restarted in a comparison of owners refused members' earlier blocks

**Found by** a model that tested [the fix of K79](k79-history-follows-the-account.md) on real processes. After a repair on 600,000 accounts, comparing took 7.6 s, which suggests 25 minutes for 120 million. Nodes that were restarted meanwhile answered members with 410 up to that block, for good. So did a validator that took over two minutes.

**Cause.** Only memory held the states around the upgrade. Nothing compared a block that a start replayed, either.

**Fix.** The commit of that block, replayed or not, links both states' files into `owners/HEIGHT/`. They are synced before the next checkpoint, and removed once the result is stored. A start compares whatever is left there, and members get 503 meanwhile. A node gives up only if its disk is short of room, or the files are damaged.

**Designs that lost.**

- To take the result from a peer would let one liar give a member another's history. No root covers it.
- To compare with the latest state misses an account that has moved away and back.
- A copy of the state, as for the audit's archive, would hold the block up for minutes.

**Tests.** `a_restart_in_a_comparison_costs_only_time`, `no_crash_hides_either_side_of_a_block_from_the_watcher` and `test_a_follower_that_is_killed_before_it_has_compared_owners_gives_a_member_its_history`.

On 600,000 accounts, a validator and two followers were killed in the comparison, one of them five times. All then gave every member the same feed as a node that ran on, and before the fix all gave 410. They also gave that feed after power cuts of the followers, in that block and ten blocks later. After a pause of two minutes a validator still finished, and a follower on a disk of 520 MB gave up and freed the room.

**Cost.** Such a block makes two links for each file of the state. A validator with room compares to the end, on one thread. An upgrade that was tried keeps nothing.

**What remains.** A node that fetches or restores a later state never had the earlier one, and one that gave up has it no more. It refuses until its operator copies another node's result, which the last test checks too. The test is `known_issue_a_node_that_missed_a_sound_untried_upgrade_gives_the_blocks_before`.

**Since protocol 6** [no node compares](../../decisions/owners-in-the-state.md), and that test passes. The refusal stays only for such upgrades under protocol 5.
