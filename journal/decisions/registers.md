# Indexes, sums and pots in the host

## The problem

A conversion sees one account. An index by owner, a member's position and a pot of rounding remainders need all of them, while payments go on.
[The manual](../../docs/internals/registers.md) has the design. This entry says what else was tried.

## Where a new cell goes

The sweep runs in the order of account hashes, which is random in an index. The figures are core-ns an item from `upgrade_blocks`, for `marrow-v3` to `marrow-v4` on 5 million accounts and two threads. Each is one run on a busy machine.

| Design | In the stager | In blocks | Blocks with 800 ms of steps |
|---|---|---|---|
| The same module with no registers | 967 | 33 | 1 |
| Runs that blocks sort and merge | 2,597 | 935 | 11 |
| Runs that the stager sorts and merges (chosen) | 2,870 | 300 | 5 |

Storing each cell in its place was first rejected by arithmetic, since nearly every cell would rewrite a page of 4 KiB. It was timed afterwards, with the switches `scattered` and `direct` of the patch below:

| Design | In the stager | In blocks | Blocks |
|---|---|---|---|
| No registers | 1,227 | 28 | 2 |
| Runs, with Marrow's keys | 2,272 | 205 | 4 |
| Runs, with random keys | 2,365 | 231 | 5 |
| Each cell in its place, with random keys | | | Stopped after 37, with 77% of the accounts done |

The wrong guess was that a merge in blocks would be cheap enough. An upgrade without registers costs a block almost nothing, so any work there dominates.

The runs are replicated state, and not a node's own files. So a restart, a snapshot or a state sync in the middle needs nothing new. The price is that each cell is written twice.

## Other choices

| Question | Choice | Why |
|---|---|---|
| A sum that every call changes | A guess gives additions, and guards are judged in the call's turn | Reading the sum would make every call conflict |
| Old roots and stores | The range joins the root and the manifest only while it has cells | A chain without registers keeps every byte |
| Postings for a conversion's gift | The state records what each giver held before and after, until the pot is retired | Any node can explain the loss without the old ledger |
| Gifts from entries, or in a fold | Refused | No example needs them, and the record is kept by account |

## Planted mistakes

Of the model's 37 mistakes, eight concern only the way back. [The patch](../../experiments/planted-bugs) plants the other 29, and two in the merge. The engine's `registers::` tests catch all 31, with their default seeds.
`HISTORIES` sets the number of random histories there, and `REGISTERS_SEEDS` the seeds of the simulated clusters.

## Left undone

- Deleting runs and retired registers is not staged.
- A failed guard makes the later guesses on its accounts run again, one by one.
- `prepare` cannot name a place through an index, so a call that reads one runs alone.

## On a live network

[At 20 million accounts](../runs/runs-from-0.5-to-0.7.md#indexes-and-sums), the migration took 114 s with an index and a sum and 30 s without, in each of two runs. That is 3.8 times. In one run, two validators overran the budget of 2 s on block H + 5, with 2,165 and 2,568 ms.
