# Protocol versions

## The problem

A binary with one weight changed halted at its first block, so no rule of the node could ever be fixed on a live chain. Staging needs new
weights. The chains that exist run 0.4.0, which has no version anywhere, and stops at a block whose messages it cannot decode.

## Where the version lives

| Option | For | Against |
|---|---|---|
| A field of the header | A light client sees it | Changes the header's encoding, and with it history, seals, proofs and the wire format, all at the moment when old and new binaries must work together |
| A field appended to the `system-v1` record | One record | Every root changes at once, on a binary's first block |
| **A record of its own, absent while it has its default** | A chain that never changes keeps its roots bit for bit. Any release can read the record, whatever else its version stores | One more look-up when a state opens |

A new chain's first version is in its genesis parameters, encoded as nothing for version 1. So old chain ids stand, and a new id covers the version.

## Drafts

The table's row is hashed to a fingerprint, which the motion and the genesis document name. A build with another row reports "not ready",
refuses the genesis, and stops before the first block rather than disagreeing on it. A change of behaviour that no field shows needs
`revision` raised by hand. A test pins a scenario's last header beside the fingerprint, so that forgetting fails.

## Keeping the first motion from stopping 0.4.0

| Option | Verdict |
|---|---|
| Signed statements of support in the block, as a rule of validity | Needs no trust in the leader. But a statement outlives a rollback of the binary, which is the likeliest accident in a rolling upgrade. Not built |
| **Live adverts, checked when a message is admitted** | Chosen. A connected peer that stays silent is taken to have gone back. A lying leader that holds an operator's approval can still stop old nodes, but cannot make them wrong |
| A new channel for the adverts | The library drops a peer that uses a channel it does not know. So they use the governance link, in a form that 0.4.0 discards as an oversized batch |

A first guess at the override was a flag in the motion alone. Then one operator's approval would stop every old node. So such
approvals wait in the pool until they are a quorum.

## Several motions at once

Under version 1 any decision voids all open motions, since the sequence number is also the defence against replays. Options:

| Option | Verdict |
|---|---|
| Remember each decided motion's hash until it expires | Simple, but an old "resume" that had 40 signatures could undo a newer "pause" |
| **Remember the last decision on each subject** | Chosen. The motion's format stays, one rule covers replays and stale opposites, and the record is bounded |

A single action is forgotten when its motion expires. That let a second draft of the same call, with a later expiry, run it again. So forgetting one
now voids every single action that was drafted before it. Never forgetting would have grown a record that each block encodes.

## Words

Version 1 hashes the node's English. Leaving the text out of the hash would let a peer alter the errors in receipts that it serves. So
version 2 stores a code and its values, and the words are added where a person reads them.

## What each protocol adds to governance

These details were true when the manual was shortened for 0.7.0, and are too rare for it.

| Protocol | Adds |
|---|---|
| 2 | Changes of roster, holds on calls, corrections, several open motions, checked totals and larger blocks |
| 3 | Blocks with unsafe motions are invalid, and every module's totals must be checkable. Open motions no longer share limited room. A migration can overtake new items, and changes of protocol and roster keep their full notice during one |
| 4 | Changes of the block time and long-lived transactions. Provisional upgrades, objections that replace a validator's report that it is ready, and a larger allowance for the sweep. A migration ends under any ceiling, and a fold starts with the largest accounts. Approvals from before an accepted loss are invalid |

**`upgrade propose` and `correction propose` need protocol 3 or later.** Under the earlier ones, a Byzantine leader can run a correction twice, or apply a cancellation to the wrong change.
