# Tests of consensus, clocks and the engine that changed for 0.8.0

No check was loosened.

| Test | Change |
|---|---|
| `replay_as_leader`, in `sim/tests/nodes/void.rs` | Its body is now the function `propose_again`, which a new test shares |
| `the_failing_module_of_the_outside_tests_is_current` | It also checks `failing_layout.wasm` |
| `test_every_reason_is_in_one_list` | 14 reasons moved from `UNMET` to the lists of two new tests |
| `a_validator_applies_no_given_up_block_from_its_consensus_data` | Its first half is now the function `lose_unapplied_blocks`, which a new test shares |
