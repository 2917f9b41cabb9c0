# Records are compared in batches, on a swift module

**The problem.** A full comparison makes ten calls for a `standin` account, and [an earlier attempt](../runs/comparing-records-costs-the-modules-time.md) concluded that the host could not make them cheaper. The aim was 2.5 times the speed of 0.8.0, with every check still made.

## Options

| Option | Verdict |
|---|---|
| A binary export of many records | Not built. It would check other code than the queries that clients call. And the old side is always a released module, whose bytes cannot change |
| Trace each module once, and prove that records on the same path give the same text | Not built. Paths differ by every length of an id, a number or a memo |
| Ask only the new module, and hold its answers against the old rows | No. It assumes that the old module's answers equal its rows |
| **Call one module at a time, many calls of a kind, on one buffer** | Taken. It only vouches: any difference sends the account to the earlier comparison, which words it |
| **A second compilation that counts only a bound of the gas** | Taken, from 100,000 items on. A function prepays its instructions and its small callees, and a loop each turn. A trap sends the call to the exact module, so no result changes |
| **Compare what the one-shot conversion has made** | Taken. It saves a conversion, and `migrate` now compares the very bytes that it writes |
| `--share I/N` | Not built |

The calls of one side, for 5,000 accounts under `marrow-v2`, as a ratio to the exact module. Each is the median of 60 alternating rounds. [The variants](../../experiments/swift-module) are kept.

| Module | Time |
|---|---|
| Exact, with the compiler's inlining | 1.03 |
| Exact, with hints that a card is listed already | 0.96 |
| A bound of the gas | 0.86 |
| **The same with those hints** | **0.81** |
| And short copies in line | 0.79, for 60 more lines. Not taken |
| And the compiler's inlining | 0.79, at twice the time to compile. Not taken |
| A bound of the gas and short copies, with cards that are only flagged and then searched | 0.91, against 0.83 with the list |

## Figures

`migrate` of 2 million `standin` accounts, in core-seconds, on cores of their own in a very busy EPYC. Each cell is one run, and the reports were equal.

| Build | v2 | Fold | v4 |
|---|---|---|---|
| 0.8.0, on four cores | 71.1 and 73.8 | 78.6 | 93.4 |
| With compiled checks and one read | 61.3 | | |
| With batches and the swift module | 32.6 | 45.0 | 42.6 |
| 0.8.0, on two cores, at a higher load | 72.9 | 102.5 | 122.2 |
| Beside it, with the shared conversion, a frame's cards marked once, and cards that stay listed | 36.3 | 47.3 | 70.7 |

**That is 1.7 to 2.2 times as fast, so the aim is missed.** The last three changes were not timed apart, and the noise hides whatever they gain. A large account of a fold is now compared in order, which came after these runs.
`rehearse` of v2 took 58 core-seconds against 117, before those changes. 20 million accounts were not run. The peak memory of `migrate` rose by 40 to 150 MB, and that of `rehearse` fell by 200 MB on `standin` and rose by 70 MB on `marrow`.

## Wrong guesses, and what stands in the way

- **"Calls of a kind in a row gain nothing."** That was measured on a Xeon. Here the modules' own code took 16 µs an account when the two took turns with the host, and 9 µs in batches. The swift module explains at most a fifth of that.
- **Copies seemed dear,** since each leaves the module. They were 2% of a call.
- Over half of the time is still inside the modules, in a flat profile of JSON code. A faster writer in the SDK would help only upgrades between two later modules.
- An upgrade that changes every row, as an added field does, gets only the swift module's gain.

## One comparison of two modules

The tools and the trial still have drivers of their own. But a rehearsal now gives the validators' verdict on every record. It notes the first account with each kind of problem, accepted or not, and the validators' own trial judges those. Before, the trial saw only the first records, so an accepted difference in a later one made the upgrade lapse unannounced. Code that keeps the layout gets the whole trial. Running that beside every comparison would have cost another read.
