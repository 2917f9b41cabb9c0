# Authoring tests that changed with schemas

All are in `tests/test_authoring.py`, and none is a fault test.

| Test | Demanded before | Demands now |
|---|---|---|
| `test_the_guides_next_upgrade_works_every_time`, now `test_next_carries_every_field_over_every_time` | The guide's shell lines give three upgrades that build | `runtime next` gives three that build and show no difference, with nested types and all three kinds of conversion |
| `test_rules_that_use_a_holds_old_key_...` | One or two of three generated tests fail, and the rehearsal names the hold | The same tests fail, and the new fourth one unless only the export is wrong. The rehearsal names the hold in its new words |
| `test_an_added_count_that_is_wrong_...` | The kind `account.holds-diverges` | The stored field's `header.holds-diverges`, and its broken invariant |
| `test_a_changed_setting_or_an_invented_record_...` | An exact set of kinds | The same set, and the stored field's or entry's kind |
