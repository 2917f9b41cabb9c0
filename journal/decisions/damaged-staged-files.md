# Damaged staged files, and heavy blocks without a stager

## A file that changes after a block has adopted from it

[A seeded run](../bugs/checks/ten-thousand-seeds.md) flipped a byte between a block's execution and its commit. The store refused the commit, and the node halted.

| Option | Verdict |
|---|---|
| Let the store survive the refusal | By then the block is in the history, and clients read a state with the damaged page |
| Look for any changed staged file before each commit | It would run blocks again for damage that the stager had already mended |
| **Keep the files' seal with the block's result, and check it before the history is written** | One `fstat` for each file. On a change the producer drops its forks, and the block is staged and run again |

A job that fails while any staged file is changed gets the same treatment, once for each height, since its calls may have read the page. No test forces that path.
A change in the milliseconds between that check and the store's own still stops the node, which then restarts by itself. So does a change just after the commit, as damage to the state.

## Memory

Protocol 4 lets a block's sweep weigh seven blocks. Validators and followers stage it first. But a start replays the last block without a stager, and `verify` and
`correction prepare` replay every block so. Committing the tree every few steps would serve the tools, and not a node, whose commits must be whole blocks.
So both now stage any block that weighs more than the block weight, with a stager that lasts for that block. A test checks that nine tenths of the weight is adopted.

[So do](../bugs/storage/k11-heavy-block-swept-in-memory.md) the check of a block that a recovery keeps, and `genesis from-snapshot`.
