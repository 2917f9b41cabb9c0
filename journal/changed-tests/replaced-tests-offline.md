# Tests of the offline tools that changed with schemas

None is a fault test. All are in `crates/tools/offline/src`.

| Test | Demanded | Demands now |
|---|---|---|
| `known_issue_an_added_call_that_is_not_what_its_author_meant_fails` | It was expected to fail | Without the prefix, the module fails and the wrong text is named |
| `the_report_names_the_added_calls_and_queries_as_not_covered` | Additions pass, and are named | Replaced by `every_added_call_and_query_needs_an_example`. The test of modules without a schema keeps the naming |
| `the_first_answer_about_the_original_currency_must_describe_cents` | A failure of the kind `currency.decimals` | A failure of the example that names the field |
| The three tests of miscounted holds, and the corrections' tests | The kind `hold_counts-miscounted`, or its words | The kind `invariant.header.hold_counts`. A rehearsal counts each account before and after its traffic |
| `intended_changes_pass_only_if_every_kind_is_accepted`, `a_conversion_that_swaps_owners_fails`, `an_audit_does_not_pass_over_a_correction_in_pruned_blocks` | The kinds of rows and answers must be accepted | The stored field's kind must be too |
| The three tests with the `limits-` modules | They pass or fail with no option | The same with `--accept no-schema` |
| `a_migration_passes_across_a_change_of_protocol`, `an_audit_replays_a_chain_through_protocols_1_2_and_3` | The audit passes a module whose transfers trap | The same, once its failing examples are accepted |
| `a_cell_that_may_have_split_a_number_or_swallowed_rows_is_refused` | `a,,,10,1,000` imports | It is refused |
| `a_machine_half_as_fast_as_the_table_carries_half_the_weight` | One budget | Two budgets, and the verdict |
