# Tests that changed when the node's state got owners

| Test | Demanded before | Demands now |
|---|---|---|
| `known_issue_a_leader_cannot_put_in_an_approval_that_a_validator_could_not_read` | That validators refuse a block which a peer on 0.4.0 could not decode. It was expected to fail | Deleted, as a test of peers before 0.6.0. The fault was not fixed: 0.4.0 is no longer a peer. In its place, `the_votes_of_a_release_before_0_6_0_are_refused_until_it_is_updated` demands that a validator which advertises 0.5.0's protocols counts towards no quorum until it is updated |
| `a_validator_without_a_seat_announces_that_with_no_lock_held` | That the one lock on the node's condition is free while listeners are woken | The same of both locks that took its place. Left as it was, it would have passed without touching the lifecycle's |
| `only_runs_that_fail_on_a_working_disk_before_they_vote_add_up_to_a_lost_vote_record` | Three counts of failed runs | The same, in `lifecycle`, with a fourth count and what each discards |
| `a_promised_expiry_is_in_reach_of_every_node_that_still_serves` | A bound, read from the condition's fields | The same bound, in `lifecycle`, reached by events |

The queue's 60 tests moved to the crate `pool` with their assertions and workloads unchanged.
