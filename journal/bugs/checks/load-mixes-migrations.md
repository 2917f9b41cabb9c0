# `load` reported one migration's heights beside another's items

A model that wrote none of the code found it in a run through two upgrades.

- **Cause.** The report had one set of fields. The heights kept their first value, and the counters their last. For the same reason, new code with no migration lent its height to a later migration, which made that look longer, and payments in a second migration counted as "after".
- **Fix.** The judge divides the run's headers into migrations, and the report lists each. The top-level fields are a copy of the first.
- **Tests.** `each_migration_has_its_own_figures_and_the_top_level_has_the_first` and `new_code_without_a_migration_does_not_lend_its_height_to_a_later_migration`.
