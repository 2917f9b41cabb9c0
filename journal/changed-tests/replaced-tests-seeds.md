# Seeded tests and checkers that changed for the release

## Tests that depended on luck

Most seeded tests demand that certain events occur in their seeds, so that a fault which no longer fits the node does not vanish unseen. But every change to the node changes what a seed meets.
On one build, two of 43 tests failed with no promise broken: four seeds drew no shutdown, and ten had no return before F.

| Test | Demanded before | Demands now |
|---|---|---|
| `killing_every_validator_needs_no_person_even_if_f_stay_off`, and `with_remote_witnesses_a_power_cut_on_all_needs_no_person_even_if_f_stay_off` | Seeds 0 to 3 pass with no operator, and one of them has a shutdown | The same seeds, kinds of fault and deadlines. Each run's first fault is a shutdown, and the rest are drawn as before |
| Every test that calls `pass` with events | Its seeds pass, and each event occurs in them | The same seeds pass. While an event is missing, up to 24 following seeds run too, and each must pass. Each event must then have occurred |

The second is as strict about promises. It is weaker about how often an event occurs, since one that has become rarer no longer fails the test.
Events such as a return before F follow from timing, so a scenario cannot force them as it can a fault.

## Checkers

[A review](../runs/trial-of-syncs-and-archive.md) found one checker weaker, and excuses that were listed nowhere. [The manual](../../docs/internals/simulation.md#checkers) now lists those that remain.

| Checker | Before | Now |
|---|---|---|
| `code` | After a change of block time it asked the chain whether an upgrade was accepted and where it locked in, and demanded only a repair's notice | It works both out, and demands the full notice in milliseconds, unless the upgrade is a return or a migration is open. It takes the block times from the chain |
| `counters` | Any migration could say that it was filing cells | Only one to a layout with registers can. How long that takes is bounded only by the run's deadline |
| `counters` | It checked no ceiling in `way-back` or `schedules` | It checks those too |
| `answers` | In `schedules`, a read of any unfolded account could wait | Only that of a large one can, as in other families |
| `keys` | A node could refuse a key that had been in force for under ten blocks | The key must have been out of force at some height between the request and its answer |
| `once` | A call of v4 could be malformed on a node below v4 when it answered | **Wider:** on a node below v4 when it was asked. The request may span H, and `features` seed 4100010 had such a refusal |
| `catching up` | The fault `Discard` put validators back to height 0, and gave them no time to get their data again | **Wider:** it counts as a loss of data, like a wipe or a restored image. Seed 3001171 of `migration` had failed so |
| The books of layout 5 | They charged each account once, whatever the block's time | They follow the time, as the rules do. In `schedules` seed 4000006, most clocks were ten years behind, and the module rightly charged no fee |

`one_run_mixes_every_feature_and_the_checkers_follow_it_to_the_end` plants a wrong read and two needless refusals in each of five layouts. No planted error tests the other changes.

A model that wrote none of these changes read this list, and agrees with it. The further seeds rest on the rule that a wrong test is replaced.

The same reader checked that the fault `Discard` now counts as a loss of data. It erases the state, so that is what it is.
