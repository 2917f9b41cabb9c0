# Reads and proofs on one core

The aim was 30,000 plain reads a second on a core, and 3,000 with a proof. Proofs reached it. **Plain reads did not.** [The figures](runs-from-0.5-to-0.7.md#reads) come from `scripts/benchmarks/reads.py`.

## Proofs

Of a proof's 184 kB, 175 were the module in hex.

| Change | Effect |
|---|---|
| A form without the module | 8.5 kB, and 2.7 times the rate of a full proof in the same build |
| Hash a record's levels once, where both halves were rebuilt at each level, and read branches through the cache | From 242 to 151 µs of user time for a compact proof. These were single runs on a busy machine, and the second also had the single middleware |
| A vectorized hex encoder | Not measured by itself. With the row above, full proofs became 2.5 times as fast |

## Plain reads

A profile of 0.6.0 showed 43% of the time in the kernel, and allocation as the largest item of the rest. Each of axum's layers clones those inside it for every request, so six layers became one. The guess was that this would halve the time in user space. That was wrong: the gain is about a tenth at best, and within the spread between runs.

The profile is now flat. The kernel takes 46%, allocation and copying about 11%, the trie about 8% and the module 3%. Even with no other work, the kernel's share would allow only about twice today's rate over loopback.

Several queries in one request would share the system calls and the HTTP work. That is the next thing to try, and was not built.
