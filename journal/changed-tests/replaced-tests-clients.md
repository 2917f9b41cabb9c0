# Tests that were replaced or deleted with the clients' and the dashboard's fixes

The first three are fault tests that demanded the very answer that was found wrong.

| Test | Demanded before | Demands now |
|---|---|---|
| `test_a_cancellation_waits_for_the_present_unless_it_names_its_change` (was `..._or_would_be_too_late`) | Just before a lock height, a cancellation is drafted on a node that cannot show that it is up to date | Exit code 4 there too. Its other cases are unchanged |
| `test_it_follows_an_upgrade_and_shows_each_state_in_its_own_way` | A validator that restarts while two of four are off shows "Syncing" | It shows "No quorum" with the names, on the page, in `status` and in the metrics, and still has the notice `syncing` |
| `test_every_payment_runs_once_through_two_upgrades_and_the_feed_reconciles` | By default, one of two nodes decides that a payment failed while the other is killed or paused | The same faults and assertions, with `witnesses=1` for the paying client. Its feed reader keeps the default. `test_only_a_success_counts_while_one_of_two_is_down` demands the new default |
| `a_release_that_counts_no_votes_is_named` | A node of 0.4.0 gets a no with advice | Deleted. `test_the_yes_of_a_release_that_gives_no_leave_is_not_passed_on` demands a no for any node before 0.6.0 |
| The tests of protocol 2 in `tests/test_motions.py` | 0.5.0 founds the chain, and this release drafts upgrades and corrections there | `devnet up --protocol 2` founds it, and 0.6.0 drafts those, since this release declines. So the assertions about drafting them now test this release only under protocols 3 and 4 |
| `test_operators_on_two_releases_cancel_together`, `test_operators_on_both_sides_of_a_change_of_protocol_cancel_together` | The other release is 0.5.0 | It is 0.6.0 |
| `test_users_text_stays_text` | It plants markup as an obstacle by the field `ready` | It plants the same by the field `state`, and also demands "hold 4096" |
