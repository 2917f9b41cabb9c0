# Tests that postings changed

Neither is a fault test, and no seed, limit or timing changed.

| Test | It demanded | It demands now |
|---|---|---|
| `test_a_correction_runs_only_under_the_hold_of_its_snapshot`, under protocol 4 | The feed stops before a correction, since it could not show its effect | The feed lists every call of the correction, with postings. Under protocol 2 it must still stop |
| `any_runtime_gives_the_serial_result_whatever_its_hints` | Equal blocks on any number of threads, from a runtime whose holdings were never read | The same with equal postings, from a runtime whose holdings follow its records |
