# Tests that changed with the rules of recovery

| Test | It demanded | It demands now |
|---|---|---|
| `known_issue_homes_with_no_state_get_level_before_a_lost_change` | That no draft can be made | Without the prefix: a draft, and that all four validators take it and vote |
| `nothing_that_was_signed_for_the_lost_blocks_runs_and_new_payments_do`, `slow_clocks_on_half_of_the_machines_bring_back_nothing_that_was_lost`, `a_payment_that_becomes_void_in_the_pool_stops_no_block`, `a_payment_that_is_signed_as_nodes_say_runs_through_a_later_outage` | That old transactions are void up to a bound from the clocks, and that an untagged client pays again after it | The same assertions, seeds and faults, on a recovery as 0.6.0 drafts it. For new recoveries, `the_tag_is_required_for_good_even_if_no_clock_shows_that_time_was_lost` demands that no old transaction runs with all four clocks wrong, that tagged payments run, and that untagged ones never do |
| `a_block_that_a_survivor_voted_for_is_kept_and_only_enough_intact_records_rule_out_more`, `a_snapshot_of_another_branch_than_a_named_nodes_is_refused` | The cases in their names | The same cases, moved from `cli` to `trust`. The first has seven validators in place of four, and also checks the verdict |
| `no_draft_lacks_a_quorum_that_has_stopped_on_one_block` | A refusal of a validator of 0.5.0 | A refusal of one of 0.6.0, of a false roster, and of a node that is still fetching the state |
| `a_recovery_with_an_occasion_and_the_epochs_after_it_are_pinned` | That the flags 7 are unknown | That 5, 8 and 11 are. `a_bound_recovery_has_a_flag_that_earlier_releases_refuse` pins 7 |
| `known_issue_a_lying_leader_cannot_count_approvals_from_the_lost_blocks` | That the old approvals count | As `a_byzantine_leader_cannot_count_approvals_from_the_lost_blocks`: that they do not, under protocol 2 and the newest |
| `test_homes_at_different_snapshots_before_a_lost_change_take_the_first_apply` | That `draft` tells the operator to restore the empty home, and that the other three take the first `apply` | That the empty home testifies, and that all four take the first `apply` and serve |
| `test_a_recovery_may_be_repeated_while_blocks_come_and_ends_no_later_stop` | Its assertions, after two validators lost their vote records | The same, after they lost their marks too. With marks, the chain now resumes by itself |
| The three tests in `branches.rs` that recover the same backups twice as 0.5.0 did | Their assertions | The same. The marks are lost before each recovery, since a mark keeps a validator from holding one term twice |
