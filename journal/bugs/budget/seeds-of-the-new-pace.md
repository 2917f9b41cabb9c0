# What new seeds found in the new pace

Seeds from 3,000,000 on ran at `e46efdef`. The first two families were stopped early, so the 5,000 that were planned have not run. Numbers below leave out the leading 3,000,000.

| Family | Seeds | Failed |
|---|---|---|
| `migration` | At least 1,160 | 6 |
| `churn` | Not counted: 1.5 core-hours, or roughly 500 | 0 |
| `everything` | 300 | 20 |

| Seeds | Finding |
|---|---|
| `migration` 501, 588; `everything` 211 | A half-speed validator spent 384 ms of 333 on a block of a repaired fold, just after a restart. The others spent 150 to 200 ms on its steps. This fits [the slow replay](slow-replay.md) |
| `migration` 502, 861; `everything` 18, 203 | [A failing stager](failing-stager.md) |
| `migration` 1183 | [A failing stager](failing-stager.md) too: its writes failed for two block times |
| `migration` 1171 | A return took over 30.4 s, and had 24.3. The run had put three validators back to height 0, and this one replayed 63 blocks with two migrations. The simulator had not told the timekeeper that it lost its data, which it now does |
| `everything` 2, 14, 47, 102, 128, 140, 199, 259, 260, 276, 290 | The checker gave a spare validator a deadline before it had a seat. The first four pass without that, and the rest fail with the same words |
| `everything` 28 | The checker [miscounted decisions](../../changed-tests/replaced-tests-checkers.md) after a change of operators. The code was authorized |
| `everything` 71 | [A false alarm of two histories](../recovery/unsealed-download.md), now fixed |
| `everything` 100, 235, 286 | [A state that was put aside](../recovery/state-put-aside.md), now fixed |
| `everything` 108 | [A repaired fold crawls](retry-behind-jobs.md) |

## The long migration

One of 3,479 blocks had 1,439 kills among seven validators, whether or not the last ones were back. Each tenth ran at 5.2 to 5.6 steps a second, against 7.5 with no fault, and every return kept its deadline.
In each tenth, 0.64 to 0.80 validators were running but behind on average, with no trend. At the worst moment four were, which is more than f. The checker of answers was off, for its memory.

The test's first measure of the margin failed, and was replaced. It demanded two or more validators away in under a quarter of the blocks, and saw a third.
It assumed a kill every five blocks, where the plan gives one every 2.4, and it counted validators that were still off. Nobody else has checked the replacement.
