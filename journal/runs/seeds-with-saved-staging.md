# New seeds with saved staging and the splice

The build was 74eebe62. Each family drew ten seeds at a time from 9700000 on. **240 seeds finished of the 500 that were planned, and 7 failed.** Ten were of `features`.

| Family | Seeds | The judge's word |
|---|---|---|
| `churn` | 9700046, 9700145, 9700147, 9700148 | Most of eight blocks in a row took no step |
| `block-times` | 9700188 | The same |
| `way-back` | 9700016 | A block took no step, for no cause |
| `features` | 9700035 | A node halted on a damaged segment without cause. The run had flipped a bit in a segment of that name, and [the judge was wrong](seeds-of-0.9.0.md#the-failures) |

No seed showed a loss, a fork or a wrong answer. The six on the pace are new in kind, and came with the splice and saved staging.

## The six on the pace

| Seeds | Cause | Change |
|---|---|---|
| `churn` 9700145, and 9700046 in part | Steps were so dear that the common rate was 5 a slot. The schedule is a sixth of that, which rounded to nothing. So one liar stopped every honest leader's sweep, also while payments waited for it | Five blocks in six then have a step |
| Those two, 9700147, 9700148 and `block-times` 9700188 | At that rate no step may go unstaged, so the cursor holds for a validator that lies or catches up, while the migration is ahead of its schedule. That is the design. The judge still asked for steps in half of any eight blocks | The judge excuses such a block if a step takes over half the budget, and the migration has had the least pace since its tenth block |
| `way-back` 9700016 | Staged retries of parked items counted for nothing towards a save, and a report covers only saved work. So a slow leader had ten steps staged, and took none | They count by their weight |
