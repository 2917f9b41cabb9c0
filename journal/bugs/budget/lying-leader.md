# A lying leader forced overruns in its turns (open in part)

Found by the simulation, where blocks that claimed too many steps stopped the chain for 56 s.

**Cause.** A block could take all the steps that the rules allow, whatever validators had reported. All voted to notarize it on a shard alone, and then had to run it, since verdicts on a notarized block must agree.
One that claimed more was run to that limit before it was refused.

**Fix.** The vote to notarize is the one vote that may differ between honest validators. In a migration it now waits for the rebuilt block. A validator casts it, and starts to run the block, only if the steps are within its report,
or are staged but for as many as it can sweep in its budget. Otherwise it runs the block only once a quorum has notarized it. No block's validity changes, so this protects chains on every protocol.

A validator that cannot tell, as just after a start, votes as before. So does one that has found the blocks of f + 1 leaders too heavy at one height: one of those was honest, and the chain may need its vote.

| Other option | Verdict |
|---|---|
| Refuse the block after it is notarized | If some accept it and some refuse, the view can neither be finalized nor skipped |
| A rule of protocol 3 that bounds steps by those of recent blocks | What is staged falls to nothing in one block, as at a demand or a repair. And a migration would take many blocks to reach its pace |
| A rule that a block carries signed reports | With a quorum's reports it gives what the withheld vote gives. With everybody's, one dead validator holds a migration down for good |

**Tests.** `a_block_that_ignores_the_reports_costs_no_validator_its_budget` and `a_block_that_claims_too_many_steps_costs_no_validator_its_budget`. They have a lying leader in real consensus, and count all that the others sweep, also for blocks that never become final.
They replace two tests that handed the block straight to a node's verdict, which is the step after notarization.

**Cost.** In a migration, the first vote comes one message later, plus the time to rebuild the block. That was not measured on a wide network. A liar's view ends by its timeout, as a silent leader's can.

**What remains.** Faster validators pile up staged steps while they wait for a slow one. With the liar they make a quorum, and the slowest f then run a block that is too heavy for them.
To the others this looks the same as an honest leader that counts those f as gone, which they must accept. `known_issue_a_lying_leaders_block_that_a_quorum_can_take_fits_the_slowest_validator` shows it, and is expected to fail.
A liar's calls are bounded only by the block weight.

## Since blocks are sized for those who are present

It is still open. A validator now votes only for steps that it has staged, and piles up two slots of them at most, which bounds the slowest one's wait: 4.3 s in the test, with 2 s blocks. The sweep then eases until it has caught up.

Voters could refuse a block that is above the lowest offer which they have heard. That was not built. A liar would send low offers to the voters and none to an honest leader, so two views would fail at every height, and every payment would wait.
A cap of one slot's staging would only halve the wait, and would cost each migration what piles up around H.

## Unsigned calls (K144)

A block's calls run before its signatures are checked, so a liar can have voters run forged calls. Checking first would not stop the waste. The liar could as well propose members' signed calls with a false root, and that block looks like an honest one until all of it has run.
Either block is bounded by the block weight, is refused, and costs one view.

## Since weight decides validity

From protocol 6 on a liar's calls fit the capacity, so only its steps remain, and only those that the slowest validator has not converted ahead.

**A way to close that, which is not built.** Each validator adds to its report the most steps that it will vote for: the lowest report that it has heard, with one slot of that validator's rate, or else the schedule. It keeps to what it has said, and a leader stays within a quorum's figures.
A liar that tells voters less than the leader then fails no proposal, since the leader hears the voters' own figures. A lying leader needs f + 1 honest votes, and each of those has heard the slow validator. Beyond 64 validators, reports would have to reach more than the coming leaders.
