# A recovery is a proposal until its term seals a block

Eight bugs had one root: a recovery bound each node at once, on that node's own view, and then spread and was drafted again without what it kept.

## The rule

It is the first phase of Paxos, run by people. A testimony gives a branch and the view in which it was voted for, and views compare across terms. A draft keeps the branch of the highest view.
A validator that took a recovery testifies to its kept blocks under the view that they came from, until its own term has votes. `trust/src/recovery/` has the rule, with no clock, disk or socket.

The draft carries a *basis*: that view, the highest height known to be final, and a random name of each process that testified. Operators sign it beside the recovery, whose own format and hash are unchanged.
A validator weighs it against its own testimony, and stops signing in the same step. Peers learn a recovery as a handover only together with a seal of its term. Before that, validators fetch its basis and blocks and weigh it, and others ignore it.

## Where the first design was wrong

It came from reading only. These parts changed:

| It said | Why not | Instead |
|---|---|---|
| Leave the processes' names unsigned | A fresh draft can have the same hash as an old one, so old signatures would release new processes. And anybody could post other names | The basis is signed |
| Carry the highest view that anybody testified | A vote whose block is lost would excuse later votes of others in lower views | Only views whose blocks are held count for all. Each validator's own counts for it alone |
| A process that was not named takes the recovery, and waits | It cannot tell whether its key has voted since | It refuses, unless its record is intact |
| `draft` needs a flag if a quorum is intact | That breaks the documented steps, and the draft is harmless | `apply` must then name a quorum |
| Read the kept blocks when proposing | Nobody takes a proposal without them | They are read once |
| Nothing for two drafts with one number | | A third draft unites them. A term that decided no height may differ between nodes' handovers |

## Costs

- Validators need 0.6.0 to recover, and a draft of 0.5.0 must be made again. A node of 0.5.0 still binds itself to whatever recovery a peer shows.
- A validator without an intact record that restarts between the draft and the apply refuses. If a quorum needs it, operators draft and sign again.
- A validator that takes a recovery which the others refuse loses its vote record, and [returns once they have gone on](../bugs/recovery/stale-recovery-strands-its-taker.md). `apply` prevents that, unless the chain resumes between its two requests, or the file is posted by hand.

## What remains

- A block that only lost disks knew is gone. With at most f intact records nothing can show that there is none, so the commands ask for `--accept-loss`.
- A survivor might cast the last vote for a block only after its testimony, while holding the lost validators' earlier votes. If it was not named in `apply`, that block was dropped. Since 0.7.0, testifying on a stopped chain holds back its votes to finalize. Anybody may ask for a testimony, so the hold also ends once a quorum with marks answers a new roll call.
- Validators can lie in a testimony. [The draft says how many it would take](what-a-draft-can-prove.md).

## Do the tests bite?

They use the new testimonies, so they cannot run on 0.5.0. Six parts of the fix were switched off instead, one at a time: the owed blocks, the names of processes, the check of a validator's own vote,
the rule for a peer's recovery, forgetting lost heights, and testifying without the library. Each failed at least one test of `sim/tests/nodes/recoveries.rs`.
