# A short pause in a migration made later blocks overrun

Found by a model that wrote none of the code, on 0.5.0.

**How it showed.** After a pause of 16 s in a fold with 6 s blocks, a validator took 3,023 and 2,866 ms of 2,000. A longer pause only moved that time into `recovery_ms`.

**Cause.** Leaders assumed that a silent validator had staged 80% of its usual steps, block after block, though a paused one stages nothing. The pace's model hid it: an absent machine there found every step staged.

**Fix.** A leader counts on nothing that it has not heard. For one block a silent validator gets what is left of the steps that it reported, unless new code or a demand has put other work first.
After that it gets what it can sweep with nothing staged. The leader works that out from its own steps, at its own stager's cost for their weight, and from how the two last compared.

The same mistake was made for a validator that is cut off, down or replaying, and for one that a restarted leader has not heard. All get the same now. Three more faults showed on the way:

| Fault | Fix |
|---|---|
| A returning node waited for its stager even where sweeping would have fitted, and waiting takes longer | It sweeps, and waits only once two steps show that the block would pass its budget |
| On a chain with few calls, the commit's fixed time was in no estimate | The last such commit is taken off the time for steps |
| A wait for a block that never ran, since a state sync replaced it, was charged to the next. Seed 300376 showed 881 ms on a block with no steps | The wait ends with its request |

**Rejected.** Counting the reserve down and then taking a quarter of the steps, as from a liar. That is 0.25 of a slot unstaged, which fills 75% of an equal machine's budget before any call, and 150% at half speed.

**Tests.** `a_validator_that_was_paused_for_under_three_blocks_keeps_its_budget`. Three tests of returning validators demanded a wait in `recovery_ms`, and now demand the budget with that wait counted.
In the pace's model an absent machine stages nothing.

**Cost.** A dead validator looks like a paused one, so it slows a migration for 32 blocks. In the model, four even machines take 27 steps a block with one away, where they took 133, and 166 with none away.
Seven machines that are short of time take 4, where they took 30. Those cases' lower bounds on steps were lowered, and they gained bounds on time. A report that comes late costs one such block.

**What cannot fit.**

- A restart loses what was staged. Blocks that were sized on the validator's last report are final by then, and hold up to a slot of conversion. Only keeping staged work across restarts would cure that.
- After 32 blocks a silent validator counted as gone, and blocks took the full pace. [That limit was dropped later](long-absence.md).

**Runs.** On real nodes the script took at most 875 ms, and its control 711 ms. Two runs on an earlier build took 1,712 and 597 ms.
