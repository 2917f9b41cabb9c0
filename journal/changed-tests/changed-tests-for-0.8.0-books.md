# Tests of feeds and statements that changed for 0.8.0

No check changed.

- Tests of `chain`, and the fixture of `offline`, leave the new `Options::watcher` at its default.
- `owner_tests.rs` waits for a comparison in a function of its own, with the same deadline.
