# Full blocks had too little margin on any machine (fixed for fast ones)

**The smaller blocks are gone** with [fixed limits](../../decisions/no-forecasts.md): operators choose their size.

**Found by** a model, testing 0.7.0 from outside. One of four equal validators returned in an overload, and took 2,529 ms of 2,000 for a block that it replayed. [Downloading in turn](slow-replay.md) left 2,054 and 1,972 ms.

**Cause.** A full block was planned for 75% of the budget. But in one run with no fault, 70,000 calls took the same validator between 870 and 1,790 ms. So any member's flood took every validator to the brink.

**Fix.** Beyond 7,000 calls a second, which is a payday, calls get only 45% of the budget. A machine that needs more than that for a payday still takes up to 75%, since payments would otherwise [expire](payday-backlog.md).

**Runs.** The script's slowest block then took 1,024 ms, in one run. Four two-core validators, one at half speed, also drained a minute's outage in eight blocks, beside 3,000 transfers a second on a million accounts. All 661,035 payments ran, and no block overran.

**What is open.** Those slower machines keep the old margin, as does any machine whose calls are that expensive. `slower-validator-overruns` [still fails](slower-validator-overruns.md).

**Cost.** Capacity above 7,000 calls a second falls by up to 40%. In the script, full blocks went from about 69,000 calls to 42,000. Liars can still halve them.

**Not built.** 45% for all. The slowest of [60 real machines](../../runs/bad-day.md) offered 23,000 to 33,000 calls, and would no longer have carried the usual 20,000.

**Test.** `full_blocks_of_fast_machines_have_a_factor_of_two_to_spare`.

**A bug of the fix.** `rehearse` scales one machine's capacity to a slower one's, but the margin is not in proportion to speed. It reported a headroom of 2.9 for 4.6, which three existing tests caught. A rehearsal now measures without the margin, and adds it only for traffic that would meet it.
