# Tests that changed with 0.8.0's pins and archive

No check was loosened or removed, and no existing pin has another value.

| Test | Change |
|---|---|
| `protocol_4_is_pinned`, `fees_a_merge_and_a_change_of_currency_are_pinned_under_protocol_4` | Their steps moved into functions that protocol 5's chains share |
| `responses` in the chain's pins, `the_format_of_a_record_is_pinned` | They also pin the request `ShowAfter`, and the events `sound` and `own_rules` |
| `test_a_clients_checkpoint_stops_vouching_for_a_backup_even_after_a_restart`, `test_a_checkpoint_from_a_later_term_stops_vouching_after_a_restart`, `test_a_list_that_vanishes_readmits_nobody_at_the_next_start` | They also pin the files `shown-seal`, `claimed-height` and `withdrawn.seen` |
| `test_a_released_network_is_rolled_and_takes_the_new_protocol` | One final payment at any time used to satisfy it. It now waits for one in the migration, after each validator's update and under protocol 5. It also fails on the load's checks `enactment`, `answers` and `migration` |
| The tests of released data | For an archive that has them, they also compare a balance for a time, a page of a member's feed, and the snapshot's balances. From 0.8.0 on, an export's marks must be the same too |
| `released/make` | It vouched for stopped homes, which 0.8.0 refuses. Its first recovery now follows the release of two marks, and its second a word for each running node. It skips the fold's trial, so that the nodes store a comparison of owners |
