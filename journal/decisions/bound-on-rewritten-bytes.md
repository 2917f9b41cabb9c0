# How much one block may rewrite

**The problem.** A node that has no say in the pace must still have room for any valid block. [One did not](../bugs/sweep/staged-sweep-fills-followers-disk.md). The bound must also let 20 million accounts, or 3 GB, go from H to F in two to five blocks.

**What is counted.**

| Option | Verdict |
|---|---|
| A lower allowance of weight | A small item weighs many times its bytes, and a long memo about twice. A weight that bounds the second would slow the first for nothing |
| The bytes that the conversion writes | They are known only once the work is done, and staged work would have to carry exact sums of them. Growth is in the room already |
| **The stored bytes between the cursor and the end** | Chosen. The tree keeps these totals, so the farthest end follows from the parent's state alone. No move and no stager can change it |

**How much.** These are computed, not measured.

| Option | 3 GB takes | Room at 900 GB | 900 GB takes at least |
|---|---|---|---|
| A fifth, or 4 GiB, as the old formula assumed | 5 or 6 blocks | 4 GiB | 210 blocks |
| A third | 3 or 4 | 300 GB | 3 |
| **A third, up to 4 GiB or a 32nd** | 3 or 4 | 28 GB | 32 |

At the default capacity the allowance lets a block pass 32 GB at most, so the choice hardly slows the largest ledger. It adds 3% of that ledger to the room.
A ledger of under 96 MiB gets 32 MiB, so that a small one takes one block.

The turns of large accounts are not counted, since a job holds both forms of its account for as long as it runs. The room counts those accounts by themselves.
