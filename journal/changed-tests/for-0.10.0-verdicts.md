# Changes to existing tests: verdicts

| Test | Change | Why it is as strict |
|---|---|---|
| `a_sound_upgrade_passes_on_every_item_and_every_call` | It expected one skipped call in the fold, and expects none | That call is now compared |
| `whatever_liars_say_enough_validators_to_stop_an_upgrade_keep_their_shadow_run` | Replaced by `only_a_validator_whose_report_no_quorum_counts_on_puts_off_its_shadow_run` | Its function is gone. No validator's word on its coverage decides anything now, and none that leaves calls out is ready |
| `the_message_is_pinned` (`trials/coverage.rs`) | Its value has the new field, and it also pins the bytes that follow | The pinned bytes are the same |
| `shadow`, a helper in `trial/tests/trial.rs` | Its loop is now the function `finish` | Nothing else changed |
| `Upgrade::cross_check`, which `schema/tests/compiled.rs` calls | The compiled check of a part is held against every problem of the interpreter, and no longer only against wrong fields | It is stricter |
