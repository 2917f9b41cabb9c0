# Tests that the full trial changed

These tests enact a faulty module on purpose, to test what follows. They relied on the validators' sample missing the fault. The full trial or the shadow run now finds it, so each skips the trial.
No test lost an assertion, and none has another seed, workload or limit.

| Test | Before | Now |
|---|---|---|
| The tests of a correction in `tests/test_dashboard.py` and `tests/test_motions.py` | They enacted `marrow-v2-wrong` | The same with `--skip-trial` |
| `docs/upgrade/drill.md`, "A module that answers wrongly" | It enacted `marrow-v2-wrong` | The same with `--skip-trial` |
| The drill's step 5 | A member wrote the bad record during the notice, and it was parked | The same with `--unsafe-skip-trial` |
| `crates/tools/cli/tests/released/make`, which records a release's data | It enacted `marrow-v2-wrong` | The same with `--skip-trial` |
| The drill's "A module that is taken back" | It enacted `marrow-v2-trap-transfer` | The same with `--skip-trial` |

## A second reading

A model that wrote none of this compared the list with the commits from e8cb9b49 to a1d39dd8, with 706b73c8 and with 1efd4409. It added the last row. No assertion, seed or limit was weakened. Two more changes were unlisted:

- `tests/test_motions.py` skips the trial for the correcting module too, since one loop enacts both. So it no longer shows that a correction passes the trial after F.
- `tests/test_monitoring.py` now uploads the module that it proposes, so that the trial's metrics have data.
