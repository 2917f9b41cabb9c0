# Tests that changed with the closed default, and the second reading of all changes

- `test_access.py` demands that a home without `api_open` is closed. It demanded the opposite, which was the bug.
- `test_rolling.py` takes that upgrade step by the environment, and expects protocol 5. `conduct.py` gives `--api-open`.
- Protocol 4's fingerprint is checked on its pinned fields, and the full check moved to protocol 5.
- The simulated `accept-clock` takes an offset, and the rules of stamps have two more cases.

A model that wrote none of the changes read those of every area. It judged four weaker, which have since been restored:

| Test | What it lost |
|---|---|
| `test_rolling.py` | An untouched configuration, in both directions |
| `sim/src/check/schedules.rs` | Fees moved to the bucket `owed`, which it does not compare |
| The payday in `test_pool.py` | A call that comes late into a full pool |
| The test of doubt in `witness/src/tests/` | The refusal of a real receipt |
