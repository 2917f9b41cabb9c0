# A block passed the budget while an index was built

**Open, and not traced.** In one of two runs of `scripts/benchmarks/registers.py live`, on 20 million accounts, two of four validators spent 2,165 and 2,568 ms on block H + 5. The budget was 2,000.
Neither waited for staging. Other benchmarks ran on the machine's other cores.
