# Tests that the full trial changed

These tests enact a faulty module on purpose, to test what follows. They relied on the validators' sample missing the fault. The full trial or the shadow run now finds it, so each skips the trial.
No test lost an assertion, and none has another seed, workload or limit.

| Test | Before | Now |
|---|---|---|
| The tests of a correction in `tests/test_dashboard.py` and `tests/test_motions.py` | They enacted `marrow-v2-wrong` | The same with `--skip-trial` |
| `docs/upgrade/drill.md`, "A module that answers wrongly" | It enacted `marrow-v2-wrong` | The same with `--skip-trial` |
| The drill's step 5 | A member wrote the bad record during the notice, and it was parked | The same with `--unsafe-skip-trial` |
| `crates/tools/cli/tests/released/make`, which records a release's data | It enacted `marrow-v2-wrong` | The same with `--skip-trial` |
