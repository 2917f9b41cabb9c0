# Tests changed with the fixes for members' privacy and older chains

| Test | Change | Why it is as strict |
|---|---|---|
| `known_issue_a_payment_of_an_earlier_protocol_is_found_among_any_number_of_lives`, `known_issue_under_protocol_4_a_call_does_not_give_an_accounts_history_away`, `known_issue_under_protocol_5_a_tried_upgrade_does_not_give_an_accounts_history_away` | They lost the prefix and `should_panic` | Their assertions are the same, and must now hold |
| `only_a_module_that_says_so_declares_new_owners` | Deleted with the function that it tested | No module is trusted any more for not declaring a change. `every_sound_module_of_a_release_is_known_and_no_faulty_one` tests what replaced it |
| `fees` in `engine/tests/engine/due.rs`, `runtimes/marrow-jobs/tests/jobs.rs`, the examples in its `upgrade.toml`, `tests/test_across_accounts.py` | They read the charges and the rounding from the vault, and not from `treasury` | The amounts are the same |
| `changes.accept` in that `upgrade.toml` | It follows `marrow-jobs-2`, and accepts the vault's new header among a scheduled call's writes | The examples state each of those fields |
| `sim/src/check/schedules.rs` and its books | The charges add up in the vault | The total is compared with the ledger as before, and `treasury` must now owe nothing |
| `vm/tests/check.rs` | The module's name is `marrow-jobs-3` | It is the same comparison |
| The stub `Mine` in `types/src/api/excerpt.rs` | `behind` has the trait's new type | Its answers are the same |
