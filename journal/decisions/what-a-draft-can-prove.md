# A draft says "none lost" only if that holds against f liars

## The problem

0.6.0 said that no final payment is lost once f + 1 vote records were intact. One of those holds a vote for each final block, but that one may be Byzantine.
It can hide the vote. It can also claim a higher vote for a block of its own, which displaced the honest validators' branch, or report a smaller roster, which lowered the threshold.
And a young disk image passed for intact, so on real processes two images and two empty homes dropped a final payment and denied it.

## The decision

- A record is intact only under a mark. No testimony may show a later join of that key, or a second process with it.
- Nodes that hold the same block must report the same roster.
- A record supports a draft only if every block that it voted for is kept. With s such records, the draft is safe against s - f - 1 liars. It says "none lost" from 2f + 1.
- Between f + 1 and 2f it says "not proven safe", with the number of liars that it would take. `may_lose_payments` is then null.

`no_two_liars_of_seven_make_a_draft_deny_a_loss` plays 5,376 cases: every quorum of voters, every set of lost records, and liars that hide or forge.

| Option | Why not |
|---|---|
| Require `--accept-loss` below 2f + 1 | A chain needs a recovery because more than f records are lost, so with n = 3f + 1 nearly every recovery would be an accepted loss. That recovers no block. It would make every member undo and redo payments, and refuse for good every client that does not tag its nonces |
| Require q = n - f records | 2f + 1 is enough for the proof. With 60 validators that is 39 and not 41 |
| Check a certificate for each claimed vote | It stops forging and not hiding, so the threshold would be the same |

## What no rule can do

With more than f records lost and the only remaining witnesses lying, the block exists nowhere that the operators can see. Only a member or a follower can show it. A follower now does so by itself.
