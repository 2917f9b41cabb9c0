# A returning validator passes its budget in a replayed block (open)

**How it showed.** On [the bad day](../../runs/bad-day.md), at `ce8c239`, validators of the returning region spent 2,831, 2,747 and 2,486 ms on a replayed block, and waited for no staging.
One more spent 2,273 ms on a block with no steps, for a reason that is not known. Nothing waited for these blocks, and all returned in time.

**Cause.** A validator that is far behind downloads a sample of the state for 4 s, to choose between that and a replay. The three overruns were in the next block.
In the first run, 42 such blocks had a median of 1,023 ms, and the other 1,990 replayed ones 598 ms. The sample ends with up to 192 requests open.
We infer that their answers, and the checks of those that came, still take the cores while the block runs. Nobody profiled it.

**Tried.** Since `ec82e77` the sample stops asking at its deadline, and waits for what it has asked. Neither of two runs then had an overrun on return. One of three runs without it had none either, so the cause is still inferred.

**A stalled machine.** A replayed block has the same limit of weight as any other, whoever was present, and the minimum machine is timed with every signature unchecked. So outside an upgrade a replay can overrun only if something takes over half of that machine, and the sample no longer runs beside a block.

**Tests.** `a_sample_of_the_state_leaves_no_request_open` covers the fix. `a_replayed_block_keeps_the_budget_unless_its_machine_stalls_beyond_the_margin` shows both sides of the margin in the pace's model.
The bug stays open, as `known_issue_a_replayed_block_keeps_the_budget_beside_the_other_work_of_a_return`, until a bad day shows a return with no such overrun.

## Around an upgrade

On 60 machines, with the region away from H - 3 until F, the validators that returned had 19 block times over the budget. The worst took 6.4 s. They hardly waited for the disk, and had under a tenth of their time idle.

**A replayed block also brings the staged work level,** which a live validator does between blocks. One block's changes took about 0.5 to 0.9 s, beside 0.7 s for the calls.

| Blocks | Overruns | What they waited for |
|---|---|---|
| H - 2 and H - 1 | 5 | The stager, for 1.2 to 2.6 s |
| The splice with most headers, at H + 2 | 10 | Three blocks' changes, levelled in the block, for 0.9 to 2.3 s |
| Others | 4 | Mostly their calls. Three are one host that lost a seventh of its time to others, and one had two thirds of its time in the kernel |

A profile on one machine showed that touching the heap took half of the cores during such a wait, at a higher priority than the stager.

**Changed.** Warming and the trial now let that wait pass, and awaited staging has a block's priority. A checkpoint, which reads all that a splice has adopted, has a low one. A start touches 1 GiB of heap, since the processes grew by about 600 MB in their first eight blocks.
**No gain has been shown.** With 3 million accounts on one machine the wait at H - 1 was 403, 410 and 480 ms before, and 440 and 477 after, and no replay overran either way. That ledger is too small for the larger heap to apply.

**Not built:** levelling everything before each replayed block after H. By arithmetic it moves the overruns from one block to another for v2, and adds to them in a fold. The cure is cheaper levelling, or cheaper calls.
