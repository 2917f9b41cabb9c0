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
No peer that answers has seen block 11. The first history must go on with no person, so the second does too, and replaces ten final blocks. 0.5.0 would have done the same, had it been left running.
`known_issue_backups_that_0_5_0_started_in_place_of_a_quorum_fork_the_chain` shows it. The same holds if the machine's clock was behind the last block's stamp when 0.5.0 marked a copy.
