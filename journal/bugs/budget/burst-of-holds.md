# A burst of holds passed the budget

Found by a model that wrote none of the code, on 0.5.0.

**How it showed.** With no fault and no upgrade, 28,000 holds beside 3,000 transfers a second took 2,041 to 2,417 ms of 2,000. It needs a slow disk.

**Cause.** A block is sized by earlier, cheaper calls. The leader's deadline covered only running them, and the commit grew from 70 to 830 ms. Weight does not show that: a write weighs the same on a page of 1 KiB and on one of 16.

**Fix.** The engine counts the bytes that calls add to the roots and the commit: their text, and a page for each item that they are the first to write. The pace learns the usual bytes of a call beside its times.
A leader stops at the bytes, or the running time, that take the slowest validator to 90% of its budget. These are two limits and not a sum, since the leader cannot tell whether a peer's disk or its processor is slow. No result depends on the count.

**Tests.** `a_burst_of_calls_that_write_more_keeps_the_budget` in `crates/policy/producer/tests/pace/main.rs`, where the modelled block took 122% before. Beside it are a slow disk on one validator, and a trickle of such calls before the burst.
`a_leader_stops_once_its_calls_have_written_as_much_as_it_allows` and `a_call_counts_as_writing_the_entries_of_each_account_that_it_folds` test the count.

**On real nodes.** The slowest block took 954 to 1,656 ms in three runs. The code before held too in one run on that disk, so only the model shows the cure.

**Cost.** Where the disk is fast, such a burst now takes three blocks where it took one.

**Wrong guesses.** At first a leader discounted the bytes of a block that was small for itself, and heeded a jump only by half each block. The slowest validator had learnt the true cost already, so
the first five blocks of a fold were cut twice over, to a third of the traffic.
Discounting by the size of a full block was wrong too: fast validators still took small blocks of such calls for cheap, and the bound on liars then gave a slow disk 164% in the model. Now a small block's calls are
taken to cost as much more as they write, and after a jump in bytes the pace forgets the earlier blocks.

**What remains.** A block's first 500 calls run whatever they write, and its first 4,096 whatever they take. Only their weight bounds those.
