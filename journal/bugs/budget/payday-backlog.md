# A backlog never drains beside a slow validator (open)

**This is a machine below the minimum,** since [fixed limits](../../decisions/no-forecasts.md). Blocks hold the capacity whatever one validator does. That payday needs 28,000 calls a block, which take the half-speed machine 1.84 s: no order of work fits that in half of 2 s.

**How it showed.** On 60 two-core validators, of which one ran at half speed, traffic was doubled for two minutes with no migration. Blocks held 22,000 to 27,000 of 40,000 calls, and then 13,000 to 20,000 of the usual 20,000.
Waits grew to 210 s, and 120,000 payments never ran. The median machine used under half of its budget. The slowest used 55 to 115%, and passed it twice.

**Cause.** Blocks follow the lowest offer, and the usual traffic alone fills what the slowest machine offers. Larger blocks would pass its budget, so the cure is cheaper calls.
[One attempt](../../decisions/capacity.md) left live blocks as large as they were. Among four quiet validators, one at half speed allowed 45,000 calls a block. On [60 machines again](../../runs/bad-day.md#the-runs-for-070), blocks held 23,000 to 33,000, and no payment was lost. That run stopped the usual traffic with the surge, so it does not close this.

**No order or pace can fix it.** If the usual traffic fills a validator's budget, a block with one more call passes that budget. So the backlog never shrinks, and once it is longer than a call's life, calls expire or blocks overrun.
The node chooses the first, and says so: the simulated test demands that every call which expired had been told `queued`.

**The simulator's payday shows the same by arithmetic.** It offers 1,200 calls in each of 12 blocks, which live for six. The last of those 14,400 runs in time only if 17 blocks hold 848 each, and 848 take the half-speed machine 678 ms of 666.

**Tests.** In `sim/tests/nodes/overload/slow_validator.rs`, that payday runs three ways. With blocks that hold it, nothing expires, the half-speed machine overruns, and the others hear that it is below the minimum. With blocks that fit that machine, it keeps its budget, and only queued calls expire. A minimum machine loses neither.
`known_issue_a_backlog_drains_beside_a_validator_at_half_speed` and `a_backlog_drains_beside_the_minimum_machine` show the same on 60 modelled machines.
It stays open because the bad day's half-speed host is below the minimum machine at the default capacity.
