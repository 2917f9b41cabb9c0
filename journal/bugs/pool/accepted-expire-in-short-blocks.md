# Accepted payments expire in 250 ms blocks

**Open, and not traced.** `scripts/benchmarks/short_blocks.py 250ms` ran once, with four two-core validators, 4 ms syncs, 10 million accounts and 3,000 transfers a second.
Finality p99 was 12.5 s, which is the 50 blocks of the usual expiry, and 2,603 accepted payments never ran. No block passed its budget, and no answer was wrong. Two runs at 500 ms lost none.
A second run, with larger steps, lost 8,089, and one block passed its budget.
