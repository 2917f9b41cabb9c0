# The test of the history archive assumed that its damage had arrived (K161)

On a busy machine the test once damaged the first block of a file in a bucket, and the follower's feed then answered 200 and not 503.

| Guess | Finding |
|---|---|
| A cache of the node had the block | No. The feed keeps 64 blocks, and the test had just read over 200. An open file keeps its index, and never its first block |
| The test took the wrong file, since the node's log lacked one | No. Damage to each of the first four files gave 503 |
| The server gave an old copy after the write | Not seen in 3,199 writes, at a load of 100, also after the server had been frozen for 10 to 70 s |
| The server refused the write, whose answer the test ignored | Not seen either |

The node hashes each block that it reads from an archive, so a 200 means that the server gave undamaged bytes. That leaves the last two, and neither is the node's fault. We take the refused write to be the likelier.

**Fix.** For a time the test repeated the write, and asked until the damage showed. It now writes once and checks the answer. The first `archive check` and the first read must then fail.
