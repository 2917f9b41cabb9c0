# The sweep between short blocks

In 0.6.0 the sweep was 4 times slower at 500 ms, and over 100 times at 250 ms. The pace charged each adopted step as 128 calls of a commit, however small the step was. That charge now follows the step's size.

What was left is that adopting a step took about 0.5 ms at every size, and a step was always 1/128 of a block.

| A step's share of a block under 1.5 s | 500 ms: H to F; adopting, in each block | 250 ms: H to F |
|---|---|---|
| 1/128 | 38 s; 26 ms | 38% after 50 s |
| **1/32** | 26 s; 12 ms. While the machine was short of memory, 27 and 42 s | 39 s |

6 s blocks took 12 s. These were single runs on four busy, shared cores, with 3 million accounts and 500 transfers a second.

A block must hold four, so larger ones also raise the least block weight, on which three tests of overload rely. Their blocks now hold four times as many calls. They pass, but the flood test in `brakes.rs` failed once on an overloaded machine, with ten blocks that swept nothing.

Not tried: counting a migration's 12 blocks at full speed in seconds. After them staging gets 70% of the spare time, so that a returning validator can catch up.

## At the full load

A run at 3,000 transfers a second and 10 million accounts came before the larger steps. With 500 ms blocks the p99 was 0.7 s, but the migration took 63 and 66 s against 18 s with 6 s blocks. That is 3.5 to 3.7 times, and the aim was 3. With 250 ms blocks the traffic did not fit, and 2,603 accepted calls never ran. [With the larger steps](../runs/runs-from-0.5-to-0.7.md#short-blocks-and-syncs) it took 24 and 20 s at 500 ms, and 250 ms still failed.
