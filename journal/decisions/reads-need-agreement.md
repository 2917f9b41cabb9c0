# A read needs as many nodes as an outcome

**Problem.** With four URLs, of which the first was a proxy that changed a balance, `stepwise query` and Python's `account()` gave the false balance 12 times in 12.
One node could also raise a client's height or checkpoint, after which honest nodes refused every read (K45).

**Rule.** An answer counts once the deciding nodes say the same *of the same block*: the one node of one, both of two, and more than a third of more. That covers queries, statements, balances, searches, the status, final refusals and checkpoints.

## Making answers comparable

The options were weighed by reading. Only the last was built.

| Option | Why not, or why |
|---|---|
| Compare values, whatever their heights | The value is then true, but nobody knows of which block. A liar sets the height, and the client's `min_height` with it |
| Ask again until two nodes happen to be at one height | Never ends if one node is always a block ahead. It remains the fallback beside 0.8.0, and each node's last eight answers are remembered for it |
| A parameter `height=` | 0.8.0 refuses unknown parameters, so every client would need a second path during an update. For statements, `to=` exists, but a liar's height then makes honest nodes refuse for good |
| **A header, `Stepwise-At`, that a node obeys if it can** | Old nodes ignore it, a false height costs nothing, and the answer names its block anyway. A node keeps its states for 2 s after the next block, and 16 at most |

**A wrong guess.** The first plan had the nodes meet at the lower height, as pages of the feed do, which needs no waiting. But a liar could then replay a true answer from two seconds ago, and an honest node would confirm it.
So a node is only ever asked for a block above its own first answer.

## What else one liar could do

| It could | Now |
|---|---|
| Set the nonce's tag or a payment's life, by standing in the right place among equal heights | Those need their witnesses too |
| Keep the feed from ever saying `caught_up`, or say so early | Where the agreeing nodes differ on that, all are asked for their heights |
| Name a false last block of a loss to the mirror, by refusing last | Refusals count together only if they name the same block |
| Hold a Python request for ever, by sending a byte at a time | With several URLs each request runs in a thread, which the caller leaves at its timeout. A search of 101 blocks on two mock nodes took 1.1 to 1.3 s in place of 0.8 to 1.0 s, on a busy machine |
| Garble the seal of a true checkpoint, which honest nodes then cannot parse | Seals differ between honest nodes, so only height and hash are compared. The client takes a text whose header has that hash |

Nodes that confirm an outcome from different heights give different checkpoints. The client then asks for their status for up to 2 s, until one checkpoint covers the outcome.

## What remains

- No client checks a seal. A liar that is among the agreeing nodes can leave it a true block with a false seal. That still refuses a fork, but halts no node, and after an accepted loss it is refused until the chain reaches its height.
- After an accepted loss, Python lowers its height only to the highest that any node claims, and only once all have answered (K58). A liar can keep it up until the chain gets there.
- With two URLs, a read now waits while one is down, unless the user trusts either.

## A checkpoint against former validators (K33)

A block's hash does not help a newcomer: former keys can seal the true block too, and go on from there with any state. What they cannot get past is the handover that removed them.
So `--checkpoint` names a *term*: the hash of its number, the block before it, and its recovery if it has one. Signatures are left out, since they differ between nodes. The first term's name is the chain id.
Demanding it would break every script that gives only `--chain-id`, so it is optional, and the README states the assumption.

## Three leads

| Lead | Verdict |
|---|---|
| An index that 0.7.0 wrote has no marks | Real. 0.8.0 gave it marks unchecked, so a loss in any keyspace but the stamps' stayed unseen. Such runs are now read again from the blocks that are left, also if 0.8.0 has marked them. Until then, and for pruned blocks, they answer as before |
| `kept-results.json` | Real. Each member now gets a file with its own outcomes and postings. A pot's shares in a kept block are not listed |
| A mirror misses a loss | Real as a delay. A node waited for the cursor's height before it looked at the cursor's branch, and Python asked the nodes in turn, each with a whole wait. The node now refuses at once, and the nodes share one wait |

**No balance before the chain.** A successor refused a time before its first block already. That now holds for every chain, also for the start of a statement, since an imported ledger had payments before.
