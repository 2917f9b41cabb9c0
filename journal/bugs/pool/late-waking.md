# A call that waited for a repair expired just after it

**How it showed.** `swapped_amounts_stop_the_sweep_before_any_is_stored` failed once on an overloaded machine, with three accepted calls that never ran. Its record was gone, so the cause is inferred.
Calls had slept on parked items for all of their 50 blocks, and the 300 ms blocks after the repair took up to 974 ms. The judge demands that a call run if it has two blocks left after its repair.

**Cause.** A node woke its sleeping calls once it had committed the repair, and only then forwarded them. The next short blocks may be built before that.
In eight more runs under load, a node's sleeping calls first ran one to five blocks after the repair, usually two. In every run some took three or more. Those runs were stopped before their verdicts.

**Fix.** A node also wakes them in the block before new code, so leaders have them however long it takes over the repair.
A node that already lags before the repair still forwards late, as it does any call.

**Cost.** Sleeping calls are tried once more for each upgrade.

**Test.** `a_call_with_two_blocks_left_after_its_repair_runs`.
