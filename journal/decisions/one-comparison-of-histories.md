# One function compares histories

## The problem

Whether another party is on our history was decided in three files of `chain/src/sync`, in the draft of a recovery, and in two files of the command-line crate.
Each compared heights, hashes and recoveries in its own way. Two of them decided whether payments may be lost, and one of those could be tested only with running nodes.

## The decision

`stepwise_trust::compare` takes two outlines. An outline is a height, the hashes that are known, and the accepted losses if those are known. It answers same, behind, ahead, abandoned, forked or unknown.
Every call asserts that both parties would reach the same verdict, and that agreement rests on the hash of the shorter history's last block.
A test runs all 1,600 pairs of histories of up to three blocks, with each subset of one side's hashes: knowing less gives the true answer or "unknown", and never another.

Callers only gather facts: `chain` from peers, and `admin` from named nodes and folders. What follows for payments is in `trust/src/recovery`.

| Option | Why not |
|---|---|
| A trait through which the function fetches headers | It would be async, and every caller fetches differently. "Unknown" lets the caller decide whether to fetch more |
| Timestamps as part of an outline | Only a chain with a loss that 0.5.0 signed needs them, and they need a clock. `legacy::compare_timestamps` gives the same answers for those chains, and can be deleted alone |
| "Abandoned" with no side | A node halts on the word of a third of its peers if its own branch was abandoned, but needs a quorum if each side has a recovery that the other lacks |

The design review hoped to save 600 lines. None were saved: the callers' messages and their gathering of facts were most of the code.

## After a loss that 0.5.0 signed

On such a chain, the abandoned branch keeps its valid signatures until the next accepted loss. Nodes recognize an old home because it lacks the recovery, or because its last block has an earlier timestamp.

- A fork can look the same. If a halted home turns out to hold the history that you want to keep, stop the other nodes, and delete its `halted.json`.
- State sync needs the blocks that link the peers' state to the node's own. If they are pruned, check that the peers are on the live chain, and restore a snapshot of theirs.
- Nodes do not detect forks by seals, but clients still notice a block that has changed.
