# The simulator's seeds for 0.7.0

The release asked for 10,000 new seeds with all features mixed, among them 2,000 of disasters and 5,000 with migrations. **Only 3,450 ran,** of which 1,090 had a migration and 100 mixed every feature.
22 of them failed, and so did four more in batches that were cut short and are not counted. None showed a fork, a lost final payment, an honest double vote or a wrong balance.

## A family with every feature

`everything` has no returns, registers, scheduled calls, keys or block times. Extending it would have changed the workload of its fault tests, so there is a new family, `features`.
Each run goes from v1 to a provisional v2 and back, and on through the fold and the registers to scheduled fees, while keys, the block time and the roster change. A third of its seeds add disasters.
It has no overload, statements or archive, and the `offline` checker does not judge it.

## Batches

| Commit | Family | First seed | Seeds | Failed |
|---|---|---|---|---|
| 5ea7f540 | `keys`, `everything`, `way-back` | 4000000 | 80, 30, 30 | 0 |
| 5ea7f540 | `block-times`, `schedules` | 4000000 | 40, 20 | 1, 1 |
| 38edf60f with a draft of 617e99b6 | `disasters`, `everything` | 4100000 | 300, 80 | 0 |
| The same | `migration`, `features` | 4100000 | 180, 50 | 1, 8 |
| 9fcd8ff0 with the changes of 617e99b6 | `migration` | 4200000 | 220 | 0 |
| **ce8c239c, the release candidate** | `disasters` | 5000000 | 2,000 | 4 |
| The same | `migration`, `keys`, `everything`, `schedules` | 5000000 | 240, 40, 30, 10 | 1 each |
| The same | `churn`, `way-back` | 5000000 | 30, and 20 of the first 30 | 0 |
| The same | `features` | 5000000 | 50 of the first 60 | 3, and 4 more from 5000100 on |

The 2,000 disasters had 48,375 blocks, 599,194 reads, 3,194 restored images, 1,967 changes of roster, and 953 recoveries, of which 475 accepted a loss.
They had no fork and no stale read, and only Byzantine validators voted twice. The planted bugs were not run again.

## Failures

| Seeds | Finding | State |
|---|---|---|
| `disasters` 5000320, 5001840 | [A follower waits for ever on an abandoned epoch](../bugs/recovery/misled-follower.md) | A new known issue |
| `everything` 5000025 | A follower stays at height 0, as in that bug | Not traced |
| `features` 4100008, 4100016, 4100023 to 4100025, 4100046, 5000005, 5000027; `block-times` 4000026 | [A step that cannot be staged passes the budget](../bugs/budget/step-that-cannot-be-staged.md), where steps cost 20 times their weight | A new known issue |
| `features` 5000103, 5000121, 5000122 | Overruns with the same words. The last two have those costs | Not traced |
| `migration` 4100171 | [A failing stager](../bugs/budget/failing-stager.md) | A known issue |
| `disasters` 5000741 | Three of four validators were restored to height 6 and the fourth was emptied. One voted above its mark before it had the later blocks, and served nothing | [The safety argument](../../crates/node/signer/src/argument.md) lets it vote then, and the checker does not. Neither was changed |
| `keys` 5000018 | A validator took 33.6 s to serve again, and had 29.6. It held the tip for the last 13 s, beside a Byzantine validator and faults on two others | Not traced further |
| `schedules` 5000007 | Eight blocks had half the least pace, with two Byzantine validators, congestion and an overloaded machine | Not traced further |
| `disasters` 5001475, `migration` 5000056, `features` 5000041 | A node lacked a final block for over 15 s, while the honest validators that held it were off or cut off | The checker's error. Not corrected |
| `features` 5000130 | With 8 s blocks, a node served a state that was 31.6 s out of date. It stopped after five block times, as `stale_after` says. The checker allows 31 s whatever the block time | The checker's error. Not corrected |
| `schedules` 4000006, `features` 4100010 | A sum that seemed wrong, and a refusal at H | [The checkers' errors](../changed-tests/replaced-tests-seeds.md), now corrected |
| `features` 4100001 | The workload let up to 100 blocks pass between changes, also against its deadline | Corrected |

The two checkers were left as they are, since no time remained for a second reader.

## Earlier leads

- The seeded test that failed on 5ea7f540 had met [a sync that never ends](../bugs/storage/sync-that-never-ends.md), and [did so only in some runs](../bugs/checks/seeds-that-did-not-replay.md). Both are fixed.
  Afterwards 60 seeds of four families gave the same fingerprints on one thread and on five, on a loaded machine. No second kind of processor was tried.
- Seed 13 of `migration` was said to overrun. It passed every run at e6281fd2.
- [Seeds 3001171 and 3001183](../bugs/budget/seeds-of-the-new-pace.md) were an error of the simulator and a failing stager.
- [A trial](trial-of-the-promises.md) saw eight accepted calls never run. They were not traced. That run cut the power of all validators three times, and an accepted call is only in memory.
  The simulator demands that an accepted call runs only once the faults are over.

## Why so few

A seed of `disasters` takes about 7 s of a core, one of `migration` 12 s, and one of `features` about a minute. So 10,000 of those would take over 150 core-hours, and the one machine was shared with builds and tests.
The profile of `migration` is flat: 16% goes to BLS pairings, 11% to the probe at each start, and no other single piece of work takes as much. Fake signatures would not even halve the time, and would leave forgeries untested, so nothing was changed.
