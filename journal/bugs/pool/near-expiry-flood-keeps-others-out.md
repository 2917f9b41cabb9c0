# After an outage, one member's flood kept a few other members out

**Closed by [the new rules](../../decisions/pool-rules.md), under which its tests pass.** The rest describes the pool that they replaced.

Found by a model that wrote none of the code, on real processes. [The line](outage-line.md) had caused it, and no release has it.

- **How it showed.** Three members and a flooder used one node. After an outage 1,467 to 2,416 of the three's payments were refused on every resend.
- **Cause.** A member counted as a flooder if it held over six times the average, its own part included. Among six members or fewer nobody can. The tests of floods all had 200.
- **Fix.** It is compared with the others' average.
- **Test.** `after_an_outage_one_flood_does_not_keep_out_a_few_members`. Without the fix payments were refused for 42 and 79 blocks, where it allows 25.
- **Cost.** On a node with few members, one that is merely six times as busy as the others goes last after an outage.
- **Not taken.** Twice the average, or half of all, failed that test in another way.

## A flood that is never resent

With that fix, the finder's script held in one run of four. It was written again: three members send two fifths of a block to one node, through an outage of 25 blocks. A fourth then sends two blocks' worth in each block,
for the outage's expiry and later for 12 blocks ahead, and never resends.

- **How it showed.** 4,722 of the three's 31,584 payments were never accepted. From 40 blocks after the outage the longest waits stayed near 42 blocks. In a second run it was 2,362. On 0.5.0 it was 742, all from the outage itself.
- **Cause.** The line forgets a refusal after four blocks, so this flood stayed small in it. Its near expiry put it first. Only its part of the queue could give it away, and beside three members that takes two thirds. So they got about a third of each block, and never caught up.
- **Fix.** The line notes which of its sample come again. A member goes last if it has over an eighth of the line or the queue, and half as much again as its part of those.
- **Test.** `a_flood_that_is_never_resent_gains_nothing_by_its_expiry`. Without the fix a payment is refused for over the 25 blocks that it allows.
- **On real nodes.** The script held in four runs of four, one of them with clients that rest five blocks. So did those of the outage in a fold, of one member's flood and of a sudden overload, in one run each.
- **Cost.** After an outage, a busy member goes last at a node to which it resends much less often than the others do.

A first form held in two runs of three, and lost 5,187 in the other. There the clients seem to have resent more slowly than the line forgets, so nothing counted as resent. The test's slow clients fail in the same way.
The line now keeps the ids of those that left.

Other wrong guesses were tried in a model of one node's queue, with the first form:

- With three times the others' average as the limit, a member with 60% of the traffic lost payments though nobody flooded.
- With a sixteenth in place of an eighth, two tests of outages failed.
- With no allowance for chance, clients that fail over among 30 nodes lost payments in 29 cases of 100. With it, and before the fix, they did in 5.

## What is open

A flood that is resent looks like the backlog of a member that is itself very busy. Beside one member that sent two fifths of a block, with a flood that expired 30 blocks ahead, 6,862 of its 31,608 payments were never accepted.
That was with the first form. On 0.5.0 it was 4,388 of 30,444, in one run each. Three members beside the same flood lost none. `known_issue_a_resent_flood_does_not_keep_out_a_busy_member_after_an_outage` shows it.

With the first form, the model also loses payments beside several flooders, and where a few members fill 70% of each block, whether the flood is resent or not. Of its 192 cases with one flooder, 52 lose some, where 84 did before this fix and 152 do with no line.
In one of them, one of the flooder's own accepted payments expires.

With the final form, three members that fill 70% of each block still give payments up beside a resent flood that expires 30 blocks ahead. If that flood is not resent, their longest refusal is 16 blocks.
`known_issue_a_resent_flood_does_not_keep_out_a_few_members_that_fill_most_of_each_block` shows both.
