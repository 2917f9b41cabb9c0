# A call that waited for a repair expires just after it (open)

**How it showed.** `swapped_amounts_stop_the_sweep_before_any_is_stored` failed once on an overloaded machine, with three accepted calls that never ran. Its record was gone, so the cause is inferred.
Calls had slept on parked items for all of their 50 blocks, and the 300 ms blocks after the repair took up to 974 ms. The judge demands that a call run if it has two blocks left after its repair.

**Cause.** A node wakes its sleeping calls once it has committed the repair, and only then forwards them. The next short blocks may be built before that.
In eight more runs under load, a node's sleeping calls first ran one to five blocks after the repair, usually two. In every run some took three or more. Those runs were stopped before their verdicts.

**Not done.** Waking calls when the repair has run, and not when it is final, might save a block, but would not help a node that lags. Forwarding them for the last few blocks before the repair would, at the cost of failed tries in those blocks.
The judge's limit stays, so the tests in which most items fail can fail on a busy machine.

**Test.** `known_issue_a_call_with_two_blocks_left_after_its_repair_runs`.
