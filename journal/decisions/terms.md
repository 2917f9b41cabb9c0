# Terms: changing the validators of a running chain

## The problem

A model-run trial as Marrow's engineer found that nobody could join or leave, that a leaked key could not be revoked, and that more than f lost disks ended the chain.
A change must not stop blocks, and a chain that never changes must stay on the wire and on disk as 0.4.0 left it.

## One run of the library, or one for each term

The options were weighed by reading the library. Only the second was built.

| Option | For | Against |
|---|---|---|
| The library's epochs: one marshal across them, one simplex for each | It is what the library intends | Its block store must know each boundary before it happens, and keeps what it was told. Ours depends on a block that may not be final yet. The leader formula, the gate, the pacer and the roll call all gain an epoch. A recovery has no seal from which to start |
| **A whole run for each term, from a made-up genesis that holds the last header** | Nothing inside a term changes, so its argument and its tests still hold. A recovery is the same thing | Heights are offset in one place, messages need a tag, and each term opens new files |

The library's proposer is still told the last height, because a last block that missed its own view has no descendant through which to become final. A wrong guess there only
proposes a block twice.

## Starting a term

A term first looked like a founding, with its roll call and its 2 s for the absent. That has two faults. Blocks are late whenever one validator is down. And a validator that was
down at the change has no record in the new term, so with one other dead the chain would stop for good. Both go away because the record's mark names its term:
[the argument](../../crates/node/signer/src/argument.md) has the details.

The founding's short wait for silent validators first applied to every term that showed no certificate yet. In seeds 35 and 49 of the simulation, disk images of a quorum were taken as a
term began and put back later. They found the term new, waited 2 s, and forked. Only a validator with no record, in the first term, now has the short wait.

## Recovery

| Option for a block that may have been final | Why not |
|---|---|
| Start from the highest seal, and drop it | A client may have been told that it was final |
| Start from it, with the operators' signatures as its seal | Every reader of seals, snapshots and proofs needs a second kind |
| **Start from the highest seal, and let the new term finalize exactly that block again** | Chosen |

A recovery changes no state, so it works under protocol 1 too. It keeps the validators, so it cannot help once more than f *keys* are lost.

The draft does not check seals itself. It requires a quorum of validators to hold the same last block, which the recovery needs anyway, and each of them has checked it.

## Moving

Letting a moved validator dial everybody would need no new message. But a peer that is dialing the old address refuses the incoming dial, which is why only one end of a pair dials.
So the mover dials anybody until one peer has its signed address, and peers pass that on.
