# A block passed the budget while an index was built

In one of two runs of `scripts/benchmarks/registers.py live`, on 20 million accounts, two of four validators spent 2,165 and 2,568 ms on block H + 5. The budget was 2,000.
Neither waited for staging. Other benchmarks ran on the machine's other cores, and the logs were not kept.

The same upgrade on seven separate machines shows why such blocks are exposed. A step's sorted run is made inside the block, so adopting it takes 5 to 8 ms where other steps take 1.
Adoption, and not staging, then limits the sweep, and it fills every block of the slowest validator to the planned 75%. That one took 1,270 to 1,540 ms in most blocks, with 450 to 570 ms of steps.
So a stall of 500 to 700 ms is an overrun, which the blocks of other migrations absorb. What stalled in the first run is not known.

**Fix.** Once adopted steps take over 15% of the budget, they fill a block only to 60%. Payments, the floor and steps that payments wait for may still take it to 75%. A longer stall overruns in any block.

**Cost.** An index is built more slowly: by arithmetic, 1.5 to 1.9 times on those seven machines. It was not timed. The model's other migrations keep their pace.
Staging the runs would avoid that cost, but needs runs whose edges do not depend on a block's calls.

**Test.** `a_stall_that_other_migrations_absorb_fits_the_budget_while_an_index_is_built`, on the real pace with modelled machines.
