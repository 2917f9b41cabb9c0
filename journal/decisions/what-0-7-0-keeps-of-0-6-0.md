# Which code for peers of 0.6.0 had to stay

A node no longer reads a bare height as a transaction's label, which only 0.6.0 sent.

Packing blocks under every protocol was tried, and undone. Three tests of `chain` rely on that path to write plain blocks, which stored histories still hold.

Three forms stay, because a node of 0.7.0 has them too and runs beside this one in a rolling update:

- Before protocol 4, a feed's cursor has no hash, and a call has no `origin` or `references`. Clients compare several nodes' answers.
- A validator's report of its pace has the field `time_ms`, which nobody reads. It is part of the message's encoding.
