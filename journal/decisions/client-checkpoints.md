# Clients carry a sealed header in an HTTP header

Two parts of this proved wrong: [which checkpoints are void](../bugs/clients/checkpoint-of-next-epoch-is-void.md), and [which routes ignore them](../bugs/clients/keys-ignore-checkpoint.md).

`min_height` passes again once a fork has grown to that height. A client that saw a lost block is often the only party that could tell, and it kept nothing but a number.

| Option | Why not, or why |
|---|---|
| `block_hash` in each answer, and a parameter `min_hash` | Nodes of 0.6.0 refuse unknown parameters, so a client could not use it during a roll. A hash also proves nothing to the node, which would go on serving everybody else. One node's false hash would lock the client out of all honest nodes |
| The same, and the client fetches a seal for each new height | It takes one more request a block, and a second route to show the seal |
| **One header, `Stepwise-Seen`, with the sealed header** | Chosen. One middleware covers every route, old nodes ignore it, and a client treats it as opaque text. A node can tell a forged one from a true one, so a liar cannot lock a client out |

A node compares hashes, and checks the seal only if they differ or the block is two or more ahead. Showing it every seal that is one ahead would stop it for a moment at nearly every block, since nodes apply blocks at different times.
The routes that are reserved for operators ignore the header, because the check may wait for 2 s.

A lying node can still replace a client's checkpoint by an older one. So does an honest node that does not know the validators who made the seal, since it cannot tell that from a forgery. That loses the detection, and makes no answer wrong by itself.

**Cursors** end in the hash of the last block read only from protocol 4 on. Before that a node of 0.6.0 may get the cursor, and would refuse it as malformed.

A block that the operators gave up in an accepted loss is replaced without a refusal. The feed already tells members of that loss, and a refusal would leave every client stuck until it is restarted.

## What a node does with a checkpoint

These details were true when the manual was shortened for 0.7.0, and are too rare for it.

Every route for transactions, queries, proofs, single blocks and the feed checks it. The routes for status and governance ignore it, as do nodes of 0.6.0.

| The node | What happens |
|---|---|
| Has the block, or has pruned that height | It answers, and gives a later checkpoint if it has one |
| Has not reached the block within 2 seconds | It refuses with `not-yet`. If it is behind by two blocks or more, it serves nobody until it has caught up |
| Has another block at that height | It refuses with `other-history`. The seal proves that the validators have finalized two histories, so the node halts, and shows both seals to its peers. A seal from before the latest change of validators or recovery halts nothing |
| Finds that the seal is forged, or that the operators gave the block up in an accepted loss | It answers, and gives its own checkpoint in place of yours |

You may also send only `HEIGHT-HASH`, with the `hash` of `/v1/blocks/HEIGHT`. A node with another block there then refuses you with `other-history`, also after an accepted loss, and goes on serving others.
