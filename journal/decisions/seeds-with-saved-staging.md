# New seeds with saved staging and the splice

The build was 74eebe62. Each family drew ten seeds at a time from 9700000 on. **240 seeds finished of the 500 that were planned, and 7 failed. None is traced.** Ten were of `features`.

| Family | Seeds | The judge's word |
|---|---|---|
| `churn` | 9700046, 9700145, 9700147, 9700148 | Most of eight blocks in a row took no step |
| `block-times` | 9700188 | The same |
| `way-back` | 9700016 | A block took no step, for no cause |
| `features` | 9700035 | A node halted on a damaged segment without cause. The run had flipped a bit in a segment of that name, so the judge may be wrong |

No seed showed a loss, a fork or a wrong answer. The six on the pace are new in kind, and came with the splice and saved staging.
