# Backups that 0.5.0 had started testified as intact

Found by a model that wrote none of the code, before 0.6.0 was released.

**How it showed.** Two backups and two remade homes ran under 0.5.0 for some seconds. The operators then installed 0.6.0 in order to recover. The draft said that no final payment was lost, and one was.

**Cause.** 0.5.0 [marks a copy as an original](restart-makes-backup-intact.md) once everybody has answered. 0.6.0 believed those marks, and at its first start rewrote them as its own.

**Fix.** Marks of 0.5.0 stay known as such until the home may vote for blocks under 0.6.0, or is vouched for. Until then:

- The home is not intact for a draft or for `genesis from-snapshot`, which name the cause.
- It is a copy in the muster too, if its lasting mark is younger than its last block. 0.5.0 made that mark anew in a folder that had been copied.

**Tests.** `marks_of_0_5_0_stay_known_as_such_until_a_vote_or_an_operators_word` in `home/src/provenance.rs`, and the last four of `node/tests/node/originals.rs`.

**Cost.** To recover a chain that stopped under 0.5.0 with no loss, operators must vouch for f + 1 true originals. A home that was moved or vouched for under 0.5.0 needs that again if no block has been made since.

**What cannot be told apart.** Take two histories:

1. Three validators lose power at block 10, and the fourth stays off. 0.5.0 is started, and stopped within seconds.
2. The three go on to block 20. Backups of block 10 are put over their files, which leaves each lasting mark true. 0.5.0 is started, with a fourth home that is then switched off, and stopped as soon.

In both, 0.5.0 replaces every changing mark, and tells the machine nothing. So the homes have the same blocks and votes, and true marks of the same ages. Other files' times differ only with some tools, and as they would after a `chown`.
No peer that answers has seen block 11.

**So neither goes on.** The first history seemed to need no person, but one is there: somebody is installing 0.6.0. A home with marks of 0.5.0 now counts as one of unknown age, like a home of 0.4.0. That replaces [the rule on the root filesystem](aged-0.5-homes.md), and the marks that kept such a home young.

- **Tests.** `marks_of_0_5_0_stay_known_as_such_until_a_vote_or_an_operators_word` and `a_quorum_of_backups_that_0_5_0_started_does_not_restart_the_chain`. The test that had three such homes go on without the fourth demanded the second history too. It now has all four updated at once, and one updated beside two others.
- **Cost.** Updating most validators at once, while one stays off, takes `node vouch`. A roll does not.
- **What stays.** If every validator that saw a block is put back so, and all the others answer, then all have a record, as after a long power cut or an update of all at once. A quorum is enough, beside originals that were off. `known_issue_a_quorum_of_old_images_forks_the_chain_if_the_rest_missed_its_blocks` shows it. For images no rule can close that.
  For backups one could, by making every update of all at once wait for `node vouch`. That was not done.

**The known issue was understated for a while.** It said "every validator". A model that wrote none of the code reverted a final call on real processes, with three old images beside an original that had been off. With the fourth on throughout, they waited.
`a_quorum_of_backups_that_0_5_0_started_does_not_restart_the_chain` passes only because its fourth home has no record.
