# The work on speed for 0.10.0: what is open, what was measured and what was not

Protocol 7 is still open. [The runs on 60 machines](bad-day-for-0.10.0.md) say what stands in the way, and [the timings beside 0.9.0](speed-of-0.10.0-beside-0.9.0.md) have every alternating run. Every tester is a model.

## Open

- **Missed on the bad day:** the fold's 60 s and its 400 s from the upload, the 240 s with nothing converted ahead, under 10 overruns to v2, and 10 s from a restart to the first block in the fold and v4. After a reboot that takes 17 s.
- **The fold's p99 is 19.4 s, where 0.9.0 had 9.5.** It was 20.4 before this work.
- `load` passes a run whose replayed blocks overrun only by their waits.
- **Five of 500 new seeds fail,** all on time. They are listed below.
- **Three new bugs have no fix and no test:** [a reboot soon after failed writes stops the chain](../bugs/storage/failed-writeback-then-reboot.md), [leaders of 0.9.0 can lose their blocks](../bugs/privacy/old-leaders-copy-slows-mixed-chain.md), and [a rehearsal in a fold fails with shorter blocks](../bugs/checks/rehearsal-in-a-fold-with-shorter-blocks.md). The last two came with this work.
- **One fix gave something up.** Ordinary payments are no longer shut out on a chain with many old starts. In return, under protocol 7 [a lying leader can run a bank's own copy](../bugs/privacy/older-payment-ran-again.md#what-remains) that has over 256.
- The other rows of [the README](../../README.md#known-issues) that lose data or answer wrongly got no new attempt.

## Each change's own gain

| Change | Gain | Measured |
|---|---|---|
| [The pace by saved work](../decisions/pace-of-saved-work.md) | 3 blocks in place of 12 beside a silent validator | One script. Both paces ran the same cases only in the model |
| [Write sets, one read and cached branches](../decisions/levelling.md) | Levelling 1.85 to 2.15 | Alternating, all three together. The entry has each by itself, on a busy machine |
| [Hints](../decisions/work-ahead.md) | 1.25 over the same build, and 1.13 over 0.9.0 | Alternating |
| [Declined shards](../decisions/declining-shards.md) | Half the bytes, and no time on one machine | 20 validators |
| [Sealed signatures](../decisions/sealed-signatures.md) | 1.42 in a replay, without IFMA | By subtraction |
| [No second write of saved work](../decisions/before-the-first-block.md) | From 21 s to 5 and 7 after a crash at H | One run each, with all other changes |
| [jemalloc](../decisions/heap-of-many-threads.md) | A heap of 1.2 GiB in place of 2.8 to 5.3, with 59 peers | Hosts side by side |
| [The shadow run](../decisions/cheap-shadow.md) | 4.35 for v2, and about 2 before a fold | Alternating |
| [Amended headers](../decisions/amended-headers.md) | Half the time and weight of a fold's block, on accounts of 7 KB | Four runs on a busy machine |

## Costs

- A block without hints takes 2 to 12% more processor time than 0.9.0's. With hints, 7 to 9 µs a call move ahead of the block, and the whole work is greater.
- **Among four validators, jemalloc holds more than the mended mimalloc did:** 1,968 MiB against 1,373, where 0.9.0 has 2,034. A restarted node's heap is a fifth to a third above 0.9.0's. The 768 MiB that `node/src/blocks/heap.rs` touches at a start may now serve no block.
- A validator that is away for the whole notice makes a migration 6 to 16 times as long.
- The dearest block of a fold beyond the page cache may take half the budget on the processor and half on the disk. Their overlap was not measured. A fold under protocol 6 takes a tenth more processor time.
- An upgrade holds about 100 MB more for write sets. An export still takes 2.3 times as long as 0.9.0's.

## Seeds

Seeds 10200000 to 10200499 ran at 57e72918, with the twelve families in turn and `migration` and `churn` twice. None showed a loss, a fork or a wrong answer. None of the five failures is traced, and none logged a wrong write set.

| Seed | What the judge says |
|---|---|
| `envelopes` 10200048 | A validator that had been cut off took 1,237 ms for a block, nearly all of it in the sweep |
| `schedules` 10200237, `migration` 10200294 | Blocks of 1,466 and 427 ms, also mostly in the sweep and with no wait. So the work was probably not adoptable |
| `features` 10200459 | A block of 536 ms, of which 354 were a wait for staging |
| `features` 10200389 | A validator had not caught up after 9.6 s, and had 8.4 |

## Testers

Three tested b329e829 from outside, for 20 to 30 minutes each, and found the three bugs above. Their checked records had about 360,000 writes, with no loss and no wrong answer. In two runs with kills, 25 and 80 accepted calls never ran, which looks like the known loss of a pool in a crash and was not traced.

The full campaign of faults passed `verify` over 1,004 blocks, but **its record went unjudged,** since its checker fails on a row that exports now have. With that mended, its short form held twice.

## Not checked

- More than one run of anything on 60 machines, or other moments for the two crashes.
- Any ledger of over 20 million accounts, the peak, or a fold of Marrow's own data at 11 GB.
- The offline commands under jemalloc, apart from an export.
- The scripts `half-speed-in-fold` and `index-build-overruns`. `unstaged-replay-overruns` failed its one run, on an early build and a busy machine.
- A fold that builds a register or changes owners, on amended accounts. Forged hints on real nodes.
- The last two fixes, to counted waits and to a stalled disk, had no tester.
