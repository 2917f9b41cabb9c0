# Which expected failures are limits

## The problem

An expected failure says that a bug can be fixed. A design review found some that no program could pass, and those hide the real ones. But a hard bug is easily called a limit, which an earlier reading had to undo twice.
So each of the 32 expected failures was held against one question: is there a second history with the same bytes, which needs the opposite answer?

## Limits

| Former test, without `known_issue_` | Its twin | What the passing test demands |
|---|---|---|
| `a_cancellation_that_is_signed_before_the_lock_height_stops_its_upgrade` | Nobody cancels, and the upgrade must go ahead | It counts in the lock height's block, and not in the next |
| `a_new_rule_that_is_wrong_where_no_example_goes_is_found` | The author meant that rule | Both get one verdict, and an example that goes there fails only the wrong one |
| `an_upgrade_is_audited_before_a_gap_and_a_change_of_validators` | Retired keys made the blocks before the gap. The test beside it demands the refusal | It is refused, and a copy that ends at the gap passes |

## Close, and still bugs

| Test | Why it could pass |
|---|---|
| `the_feed_passes_a_gap_on_one_of_two_nodes` | A client could check a whole feed against seals |
| `a_long_run_of_old_blocks_opens_no_gap_in_an_archive` | The archive could note where its unbroken part begins |
| `a_members_search_agrees_with_a_whole_one` | The client could cut the whole page as a node does |
| `a_node_that_missed_a_sound_untried_upgrade_...` | Protocol 5 is frozen, but the node could compare owners, or ask its peers |
| `a_step_that_payments_have_lightened_...` | The old protocols are frozen, but what a leader takes and a stager prepares is not |
| `a_restored_validator_that_reaches_only_an_old_home_...` | Its witness has seen the later term |
| `a_slow_validator_whose_stager_is_held_up_...` | It looks like a liar to the others, but could sweep those few steps in its blocks |
| `a_backlog_drains_beside_a_validator_at_half_speed` | Cheaper calls would put that machine above the minimum |
| `nothing_accepted_expires_while_a_third_of_160_leaders_...`, `a_lying_leaders_block_...` | Each one's entry describes a cure |
| `a_call_that_is_accepted_before_its_item_is_parked_runs` | The node could convert the item before it answers |

The rows of wrong answers stay whatever their cause.

## Tests that had become weaker

| Test | State |
|---|---|
| A merge of runs, timed on protocol 5 alone | Restored: `sim/tests/nodes/staging/filing.rs` merges a pot's runs on protocol 6, with the same costs and ceilings |
| A step that deletes an index, on protocol 5 alone | Restored there too, with a retired index. It is expected to fail, and takes 759 ms of 666 |
| The pool's 512 MiB for any block | Not restored. The pool holds four of the largest blocks on purpose |
| Up to 31 unstaged steps in the pace's model | Not restored. A block takes 1 to 4 |
| As many 202s for the others as for a flooder | Not restored. The test has only 255 others, with one call each, beside the flooder's 383 |

One row without a test got one: `known_issue_one_liar_keeps_no_client_at_a_lost_height`. A stall that was seen once, and two faults of a ledger beyond memory, have no cheap test.
