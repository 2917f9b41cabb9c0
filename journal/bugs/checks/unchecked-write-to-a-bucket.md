# The test of the history archive assumed that its damage had arrived (K161)

On a busy machine the test once damaged the first block of a file in a bucket, and the follower's feed then answered 200 and not 503.

| Guess | Finding |
|---|---|
| A cache of the node had the block | **Yes, though we first ruled it out.** The feed keeps 64 blocks, and the test had just read over 200. An open file keeps its index, and never its first block |
| The test took the wrong file, since the node's log lacked one | No. Damage to each of the first four files gave 503 |
| The server gave an old copy after the write | Not seen in 3,199 writes, at a load of 100, also after the server had been frozen for 10 to 70 s |
| The server refused the write, whose answer the test ignored | Not seen either |

**Cause.** It then failed twice in one run of the suite, once with a folder. In that folder's chain, the load's first payment was in block 1. So the test had just read that block's results, and the archive keeps the block that it read last. The node answered rightly from that copy. Reading block 1 on purpose gave the same 200.

**Fix.** The test reads another block first. Its first `archive check` and its first read must then fail, where for a time it asked until the damage showed. Only its own write to the bucket is repeated, until it reads back.
