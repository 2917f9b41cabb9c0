# Anybody who holds a seal can stop a fork from being served

## The problem

Marks leave ways to fork: operators can vouch for backups. In 0.6.0 a follower with a lost block then halted alone, and the validators served the fork.

## The decision

A node compares any sealed header with its history. If it lacks the block, and its latest term made the seal, it stops serving and passes the seal on. A conflict halts it, and it goes on showing both seals.

**It halts only after its next round of questions about the tip.** The first design halted at once. But a node that is behind takes a former quorum for the present one, so old keys could have halted every node that was catching up.
That round needs a quorum, or a follower's ready upstream node, and teaches the node any later term. A new term drops the seal.

| Option | Why not |
|---|---|
| Count a seal of any term that was valid at its height | Former validators can seal anything in their own epoch |
| Keep the seal as the node's `reached` block, which peers already ask for | A slow node would show a tip that it lacks, and `may-stop` would count it as caught up |
| A follower sends its seal when an upstream node's tip is lower | It takes tips only from ready nodes, so restored validators would hear of the block only once they served. And each node that is a few milliseconds behind would refuse clients. So it always sends the block that it held one block time ago. A node that has it compares one hash |
| Store the seal on disk | Followers and peers repeat it every block time, and a halt is stored already |

## Costs and limits

- A follower makes one more small request to each upstream node for each block. A node that is more than a block behind one of its followers refuses clients until it has caught up.
- The holder of a lost block from before a change of validators on the fork stops nobody, since it looks like a former quorum. It still halts itself.
- After a loss that 0.5.0 signed, abandoned blocks can bear the present term's seal, so no shown seal counts on such a chain.
- A validator that has just started does not vote while it lacks a block that it was shown. So it gives that seal to consensus, which may hold the block without its certificate.
- A running validator that is shown a block above its own keeps voting, since in any ordinary case that is how it gets the block. A fork then grows to that height unserved, and halts there.

The tests are in `sim/tests/nodes/seals.rs` and `chain/tests/chain/histories.rs`.
