# What marks, steady clocks and schemas cost the main job

0.6.0 and e4d01520 ran alternately on an idle machine with 32 cores:

    stepwise demo --accounts 4000000 --rate 3000 --block-time 2s --cores 2 --seed 71

All six runs passed, with no block over the budget.

| Figure | 0.6.0 | e4d01520 |
|---|---|---|
| Migration, s | 10, 10, 10 | 10, 10, 10 |
| Slowest block, ms | 323, 315, 382 | 346, 358, 367 |
| Finality p99 in the migration, ms | 2,508, 2,405, 2,498 | 2,442, 2,473, 2,451 |
| Whole run, s | 67.2, 60.9, 63.2 | 63.8, 64.5, 62.5 |
| Processor time, s | 422, 366, 405 | 425, 428, 426 |

So the local witness, and the later vote to notarize, do not show on loopback. The median processor time rose by 5%, probably in `verify`, which now compares every stored field.
A migration is counted in whole blocks, which hides a change of under a fifth. Links with real delay were not measured.
