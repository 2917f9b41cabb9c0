# A test of the trial and of the check on owners

A model that wrote none of [the trial's rule](../decisions/nothing-unchecked-goes-live.md) or [the check on owners](../decisions/owners-in-the-state.md) tested both on real processes, on two cores of a busy machine.

## The outside scripts

| Script | Unchanged | Its control | How it was adapted in the first runs, where it then held with its control |
|---|---|---|---|
| `failed-check-is-approved`, `approval-against-wrong-module`, `rehearse-passes-with-no-payment`, `untried-upgrade-goes-live` | Held | Held | Not at all |
| `missed-repair-passes-as-tried` | Void: it needs a repair with `marrow-v2-swap-owner`, for which no validator is ready now | Void, likewise | One copy repairs with `marrow-v2-hand-over` and no trial. Another keeps the scenario, with validators on 0.8.0 and the restored follower on this release |
| `comparison-fills-ready-disks` | Held, with 128 of 212 MB left | Void: `propose` refuses its notice of 30 blocks as too short for a trial | A notice of 130 blocks |
| `archive-restore-compares-no-owners` | **Broken once**, and held alone | Void once, and held alone | Not at all |

In the broken run the restored follower gave no answer for 20 s, and the control's follower did not serve within 60 s. Four networks shared the two cores then. No logs were kept, so that cause is a guess.

## Finds

- An old faulty module that was enacted untried under protocol 4 changed owners unseen. [That is fixed](../decisions/owners-in-the-state.md#upgrades-that-are-already-history).
- K79 had left the README, though it holds for blocks before protocol 6. Its tests passed because their chains had moved to protocol 6. It has its row and its expected failures again.
