# CI in lanes

## The problem

CI took 27 to 34 minutes on 32 cores. No log of its steps was kept, and none was made before this change, so there are no figures for each step of the old script, or for each change by itself.
By reading: no test began before three release builds had ended, 42 test programs took turns, pytest gave each file to one worker, and the modules and the fuzzer waited for pytest.

## What changed

Tests start when the build ends, while clippy and the one previous release go on at a low priority. cargo-nextest schedules tests one by one. pytest keeps together only the tests that share a fixture.
Work that only computes stays on five eighths of the cores, so that it cannot starve real networks. The outside checker now runs too, and `.ci/budget` judges the budget beside CI.

## What failed

| Attempt | Result | Cure |
|---|---|---|
| A process for each test, with the default thread pools | Each started a thread for every core. The load reached 560, and a test of 8 s of processor time took 65 s | Two threads for each library test |
| 23 networks on the build's filesystem | A node flushes its whole filesystem when it starts, and a commit waited 5 to 8 s for its sync. 15 of 84 tests of the program had ended after about four minutes | On a large machine, the tests' folders are in memory. All 84 then took 196 s |

Other work shared the machine in both attempts. The first guess, that the simulations had become expensive, was wrong: alone, three of them took a third to a seventh of the time.
No test of real processes cuts the power to a disk, so none loses a check in memory. The simulated disks cover unsynced writes.

## Times

This is one run with an empty build folder and the downloads cached. Seeded simulations and two other builds shared the machine.

| Step | Seconds | Ends at |
|---|---|---|
| Build | 315 | 316 |
| Clippy, twice | 589 | 590 |
| The previous release | 670 | 671 |
| Lints | 178 | 494 |
| The modules | 154 | 470 |
| `scripts/test` | 574 | 890 |
| `scripts/test-outside` | 593 | 909 |

The fuzzer's build took 343 s after the modules. It compiles Cranelift again, for a reason that was not found. `tests/test_authoring.py` bounds the last step, since its tests share one build folder and so one worker.
