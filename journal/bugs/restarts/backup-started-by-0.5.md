# Backups that 0.5.0 had started testified as intact

Found by a model that wrote none of the code, before 0.6.0 was released.

**How it showed.** Two backups and two remade homes ran under 0.5.0 for some seconds. The operators then installed 0.6.0 in order to recover. The draft said that no final payment was lost, and one was.

**Cause.** 0.5.0 [marks a copy as an original](restart-makes-backup-intact.md) once everybody has answered. 0.6.0 believed those marks, and at its first start rewrote them as its own.

**Fix.** Marks of 0.5.0 stay known as such until the home may vote for blocks under 0.6.0, or is vouched for. Until then:

- The home is not intact for a draft or for `genesis from-snapshot`, which name the cause.
- It is a copy in the muster too, if its lasting mark is younger than its last block. 0.5.0 made that mark anew in a folder that had been copied.

**Tests.** `marks_of_0_5_0_stay_known_as_such_until_a_vote_or_an_operators_word` in `home/src/provenance.rs`, and the last four of `sim/tests/nodes/originals.rs`.

**Cost.** To recover a chain that stopped under 0.5.0 with no loss, operators must vouch for f + 1 true originals. A home that was moved or vouched for under 0.5.0 needs that again if no block has been made since.

**What cannot be told apart.** Take two histories:

1. Three validators lose power at block 10, and the fourth stays off. 0.5.0 is started, and stopped within seconds.
2. The three go on to block 20. Backups of block 10 are put over their files, which leaves each lasting mark true. 0.5.0 is started, with a fourth home that is then switched off, and stopped as soon.

In both, 0.5.0 replaces every changing mark, and tells the machine nothing. So the homes have the same blocks and votes, and true marks of the same ages. Only [the times of other files](#backups-of-every-validator) may differ.
No peer that answers has seen block 11.

**So neither goes on.** The first history seemed to need no person, but one is there: somebody is installing 0.6.0. A home with marks of 0.5.0 now counts as one of unknown age, like a home of 0.4.0. That replaces [the rule on the root filesystem](aged-0.5-homes.md), and the marks that kept such a home young.

- **Tests.** `marks_of_0_5_0_stay_known_as_such_until_a_vote_or_an_operators_word` and `a_quorum_of_backups_that_0_5_0_started_does_not_restart_the_chain`. The test that had three such homes go on without the fourth demanded the second history too. It now has all four updated at once, and one updated beside two others.
- **Cost.** Updating most validators at once, while one stays off, takes `node vouch`. A roll does not.

**The known issue was understated for a while.** It said "every validator". A model that wrote none of the code reverted a final call on real processes, with three old images beside an original that had been off. With the fourth on throughout, they waited.
`a_quorum_of_backups_that_0_5_0_started_does_not_restart_the_chain` passes only because its fourth home has no record.

## Backups of every validator

If every validator that saw a block is put back so, and all the others answer, then all have a record, as after an update of all at once. That update must need no person.

**How it showed.** Four homes of 0.5.0 were put back with `rsync -a --delete`, and 0.5.0 ran until it had marked them. 0.6.0 then made other blocks in the place of the lost ones.

**The evidence.** A tool that keeps a file's time cannot keep the time of its last change. A node only appends to its history, so there the two agree. 0.5.0 writes no receipts until it has a new block.
Tools that keep no times rewrite the lasting mark, which already counted.

**Fix.** A home with marks of 0.5.0 is a copy if a file of its history was changed without a write, after its last block and before its last mark. It notes that on its disk, since blocks that it fetches would hide it.
A `chown` at the update comes after the last mark, and one under a running chain before the last block, so neither counts.

**Tests.** `a_history_that_was_put_back_before_0_5_0_last_ran_dates_its_word`, and `backups_that_0_5_0_marked_after_their_last_block_do_not_restart_the_chain`.

**On real processes.** With seven blocks lost, homes that `rsync -a --delete`, `cp -a` or `cp -r` had put back waited. True homes went on after a plain stop, a restart of 0.5.0 with no block, and a `chown`.

**Cost.** Homes need `node vouch` if their files were given another owner or mode on a stopped chain, and 0.5.0 then ran on them without making a block.

### What stays

- A `chown` or `chmod` after 0.5.0 last ran gives every file a new time of change, in both histories. It is an ordinary step of an update.
- A snapshot of the filesystem keeps every time, and 0.4.0 made no marks. Both are [old images](known10-disk-images-revert.md#what-no-rule-can-close).
- If 0.5.0 ran long enough to store a block, that write hides the trace. If it made the block, it has reverted the lost ones itself.

`known_issue_backups_of_all_that_0_5_0_started_fork_the_chain_if_no_file_shows_it` and `known_issue_a_quorum_of_old_images_forks_the_chain_if_the_rest_missed_its_blocks` show the first two.
