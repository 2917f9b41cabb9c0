# The seeds of 0.9.0

**The problem.** A release needs 3,000 new seeds, and one cost about 40 seconds of a core.

## Where a seed's time went

Shares of the samples in one seed each of `features`, `migration` and `churn`:

| Work | Share | What was done |
|---|---|---|
| Pairings, for certificates and proofs of possession | 22%, 14%, 20% | The thread that plays all validators knows the votes that it has signed |
| Compiling modules | About 14%, 18%, 11% | They are kept on disk, beside the program |
| The system's allocator | About 9%, 10%, 11% | The node's allocator |

The four seeds that were compared have the same fingerprint, counts and verdict before and after.
