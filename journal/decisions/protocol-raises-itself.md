# The protocol raises itself

## The problem

Each release fixed its bugs behind a new protocol, and left a row "below protocol N", since a chain could stay there for ever. 0.8.0 listed five: K30, K31, K96 and halves of K79 and K88. The safe state needed a command, and the default was the unsafe one.

## What schedules it

| Option | Verdict |
|---|---|
| Refuse to start below the newest protocol | Strands every running chain, since the motion needs nodes that run. Not built |
| Each validator counts the notice privately, and a message switches at once | 0.8.0's followers would run through the notice. But nobody could see or check the notice, any restart would begin it again, and no motion could name what it cancels. Not built |
| A message with every validator's signature | Needs no local judgement. But a signature outlives a validator's return to 0.8.0, and it is 64 kB for 1,000 validators. Not built |
| **A leader's unsigned message, which each voter checks against live adverts** | Chosen. A quorum has an honest voter who has heard every validator on a connection that still stands |

The message is valid under every protocol. That changes no stored history, since none has its tag. The engine does not ask whether it knows the protocol, so this release will read the next one's raise and stop only at its height.
0.8.0 cannot decode the message, and so stops a notice earlier. No message that it can decode has an effect without an operator's or a member's signature, so there was no way round that. Followers must be updated first.

The raise takes the next decision's number and is stored as a decision without approvals. Reports of readiness, both kinds of cancellation, the status, the feed and the audit then needed no new case. The leader chooses nothing: the height is the block's own plus the full notice.
The cost is that under protocol 1 it voids the open motions, as any decision does.

A validator that shows its advert to only some peers makes honest leaders offer what voters refuse. If every leader offered at every height, that would cost views for ever. So only every 16th block may carry an honest offer.

## Staying behind

A cancellation that only ended one raise would be undone 16 blocks later. So it stands, for that version, until the operators authorize a change of protocol. The state held that already, as the latest change's ending.

A cancellation cannot keep the way back to 0.8.0 open, since the block that 0.8.0 cannot read comes first. On a devnet it would also have to win a race against a notice of five blocks. So a validator can set `keep_protocol`, which its advert shows.
It gives no new power: one operator could always keep the chain back by not updating, and the operators' motion overrides it. It is off by default, because the old protocol's bugs stay while it is on.

The first idea was to append a flag to the advert. 0.8.0 reads an advert with bytes left over as an empty list, and would have refused that validator's votes as too old. The flag is therefore an entry of the list, with version 0.

## A module whose totals cannot be checked (K90)

Its sound `issue` and a faulty payment look alike, so 0.8.0 ran both. Protocol 6 runs neither: members' calls are held until an upgrade replaces the module. Operators' calls and the migration go on.

| Option | Verdict |
|---|---|
| No raise while such a module runs | Payments go on, and so do K90 and every other old bug, by default |
| Give the released `marrow-v2` of 0.4.0 known buckets, as `marrow-v1` has | Its `issue` declares nothing, so it would fail, and authors' own modules would gain nothing |
| **Hold, and warn in the status from the first updated node on** | Chosen. A chain that ignores the warning and the notice loses time, and no money |

## Twin drafts

The pools' rule, that a decision since the draft must not have settled the same parsed JSON, became a rule of validity. A subject that hashes canonical JSON was the alternative, but it would miss a call that was decided before the raise. Until the raise, voters withhold their first vote.

## What the tests showed

Seed 17 of the simulated rolling update lost one accepted payment, 20 blocks after the raise. Its node was crashed 400 ms after accepting it, and the test's client never sent again, though a 202 promises no more. The client now does.
The stored network of 0.4.0 expired its members' payments once it was raised, as the hold above intends. 0.8.0's follower stops one block before the raise is scheduled, and blames its upstream node for a false answer.

## What remains

Between the last update and the raise, the old rules and their faults hold for one notice period. A network in which some validator is always away never raises itself, and needs the motion with `--leave-behind`.
