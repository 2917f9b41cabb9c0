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

## For 0.9.0: from 39 minutes towards 30

CI took 2,328 s on 32 cores. The logs of one warm run, with each Rust test's time and the 25 slowest of Python's, showed that it mostly waited for stragglers. More networks at once would have been quickest, but that had made tests fail before, so there are still six in Rust and seven in Python.

| Where the time went | Change | Gain |
|---|---|---|
| A simulation of 218 s started last, so the libraries took 685 s for 515 s of work on each core | Three priorities, longest first | 148 s |
| The program's two longest tests started late, and its tests took 603 s for 451 s of work in each place | The same | Up to 140 s, beside the libraries' |
| The runtimes' tests were compiled after the libraries' had ended, while no network ran | They run beside Python's | About 100 s |
| A test that waits for 300 s started last, and ran alone | The 215 tests that start no node have three workers of their own, on the computing cores | About 380 s |
| The authoring tests took about 900 s on one worker | Two files, each with a build folder. One starts no node | About 70 s, and no bound of 900 s |
| The tests of the package waited 340 s for the fuzzer's lock on the build folder | On a large machine the fuzzer has its own folder, and is built early at the lowest priority | About 45 s |

**These gains are computed, and not timed.** For Rust, the logged times were replayed through the scheduler's rule. That gives the old 685 s exactly for the libraries, but 506 s where the program took 603. Python's are sums of its slowest tests over seven workers. Together they predict about 28 minutes.

The fuzzer compiles Cranelift again because `wasm-smith` turns on a feature of `arbitrary`, which Cranelift uses too.

| Not chosen | Why |
|---|---|
| No barrier between the suites: one chain of networks, and one of computing | It gains at most 70 s. But `cargo build -p stepwise` would then run beside the Rust tests' nodes, and replace their program whenever its features differ from the workspace's |
| A shorter wait in the test of 300 s | A client that believes the liar only after a while would pass |
| A lane of its own for the networks on disk | With one place it ends last, and with two there are seven networks. So those tests choose their folder themselves |
| A `--quick` with all 785 tests of the ledger and the policies | They took 234 s on eight idle cores, and one search alone took 132 s. Without 51 searches and floods, 1,037 of their 1,634 s remain. That part was not timed by itself |
| Keeping compiled modules on disk for those tests, as the simulator does | Not tried. It may be the next gain, since most take about a second and each compiles its modules |

**One lane on a disk.** The 20 tests of released data kill and restart networks in mid-migration, and judge no time. They now run on the build's disk on every machine.
