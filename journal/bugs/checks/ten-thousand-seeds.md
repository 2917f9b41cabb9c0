# Eight of 10,000 new seeds fail (open)

Found by the simulation, in 2000000..2010000 at `42445aa`. The eight fail in the same way at `e21bb98`, where the others were not run again.
No checker of payments, roots, answers or votes failed. No fix was tried.

| Seeds | Checker | Seen |
|---|---|---|
| 2000172, 2003913 | `budget` | A validator swept a part of a block and waited for staging: 897 and 671 ms of 333. It looks like [an earlier bug](../budget/needless-wait-for-staging.md), but was not traced |
| 2002057 | `budget` | A validator that was catching up took 666.2 ms of 666 for two unstaged steps |
| 2000950 | `halts` | A byte of a staged file was flipped within a second of its commit. The node halted, and the chain went on. The checker takes such a halt only from a failing disk |
| 2004071, 2007253, 2007778, 2008116 | `progress` | The migration was not finished 300 s after healing. Each has a liar, as in [the known stall](../budget/budget-in-simulation.md), but none was traced |

A stalled run is not compared with the offline migration, so those four show nothing about their last migration's result.

**Tests.** `crates/testing/sim/tests/nodes/staging/expensive_steps.rs` has a scenario that is expected to fail for each of the first three rows.
Seed 2000172 was traced later: a flipped byte had taken what the validator had staged and reported.

## Since blocks are sized for those who are present

**The two rows of `budget` were not fixed.** Those validators still wait for staging after damage or in a replay, and that now [counts as catching up](../../decisions/pace-for-those-present.md).
