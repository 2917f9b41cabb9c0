# A returning validator passes its budget in the block after it has timed a download (open)

**How it showed.** On [the bad day](../../decisions/bad-day.md), at `ce8c239`, validators of the returning region spent 2,831, 2,747 and 2,486 ms on a replayed block, and waited for no staging.
One more spent 2,273 ms on a block with no steps, for a reason that is not known. Nothing waited for these blocks, and all returned in time.

**Cause.** A validator that is far behind downloads a sample of the state for 4 s, to choose between that and a replay. The three overruns were in the next block.
In the first run, 42 such blocks had a median of 1,023 ms, and the other 1,990 replayed ones 598 ms. The sample ends with up to 192 requests open.
We infer that their answers, and the checks of those that came, still take the cores while the block runs. Nobody profiled it.

**Tried.** Since `ec82e77` the sample stops asking at its deadline, and waits for what it has asked. Neither of two runs then had an overrun on return. One of three runs without it had none either, so the cause is still inferred.

**What is left is a stalled machine.** A replayed block has the same limit of weight as any other, whoever was present, and the minimum machine is timed with every signature unchecked. So a replay can overrun only if something takes over half of that machine, and the sample no longer runs beside a block.

**Tests.** `a_sample_of_the_state_leaves_no_request_open` covers the fix. `a_replayed_block_keeps_the_budget_unless_its_machine_stalls_beyond_the_margin` shows both sides of the margin in the pace's model.
The bug stays open, as `known_issue_a_replayed_block_keeps_the_budget_beside_the_other_work_of_a_return`, until a bad day shows a return with no such overrun. The cause was never profiled.
