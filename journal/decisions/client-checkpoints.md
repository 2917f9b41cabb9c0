# Clients carry a sealed header in an HTTP header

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
